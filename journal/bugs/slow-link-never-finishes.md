# Transfers over a slow or busy link never ended

**How it showed.** `slow-link-never-finishes`: `fs get` and `fs put` of 24 MiB failed at 8 Mbit/s. `busy-link-job-never-ends`: behind 200 Mbit/s, none of 32 tasks that each read 16 MiB was done after 90 s, and 2 GiB had been sent for their 512 MiB.

**Cause.** Each block had a fixed time, counted from when it was asked for, however many stood before it on the link. A block that was late was asked of the next replica too, and what was given up was still sent.

**Fix.** The receiving end of a connection reports when frames are arriving and that takes time. A request is timed from when its connection last moved, unless 64 later ones have overtaken it.
Progress is only ever reported when bytes have just come, so a dead or frozen store is left as soon as before. A fetch that moves is hedged only one at a time, and seldom unless that helps.
Each connection has a window for its blocks, which begins at two, grows with each answer, and is halved by a slow frame. A block holds its share on a task of its own, so that a reader that pauses holds up no other. A heartbeat takes a spare connection while its own is crowded.
A store times a large request, and its own fetch from another store, by progress too.

**Test.** The driver's `thin_links`, `slow_links::a_store_says_that_a_slow_request_is_arriving_and_then_answers_it`, and `store`: `a_peer_is_waited_for_as_long_as_its_answer_keeps_coming`.

**Cost.** The protocol has a new frame. A new connection takes three more round trips to reach 16 blocks in flight. A store whose disk is slow, but which keeps answering, is no longer hedged round.
A client can keep its credential's allowance for unfinished frames busy for longer: 128 KiB in 30 s is enough.
