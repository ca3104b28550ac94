# A busy collector collapsed a large job

**Found by** a model that tested `e2210dd9` at its limits.

**How it showed.** Six million tasks sent to a few collectors, under `--memory-limit 1G`. After a million, the rate fell from over 100,000 a second to about 4,000, and thousands of tasks ran again. `run` got five million tasks ahead.

**Cause.** While an outbox was congested, every ready sender was put aside. When it dipped, all came back. So each swing moved all waiting rows. The backlog left those tasks out, so `run` sent ever more.

**Fix.** From format 15 on, senders come back once a tick, at twice the rate at which tasks start, and count in the backlog. [The journal](../rows-and-dispatch-at-size.md) says why the queue is not blocked instead.

**Test.** `senders_come_back_gradually_when_an_outbox_has_room_and_count_in_the_backlog`. Before, the backlog was 0, and all 10,000 came back in one entry.
