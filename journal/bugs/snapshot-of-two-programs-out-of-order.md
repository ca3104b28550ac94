# A snapshot had a save without the one that another program had made before it

**How it showed.** `snapshot-of-two-programs-out-of-order.py`: one program saved a file and told another, which sent a message, and some snapshots had only the message.
That script passed already, since a client [asks partition 0 for the epoch](../clients-and-the-clock.md) before it saves. But a client that got no answer in half a second saved all the same,
for as long as partition 0 was out of its reach and for a moment after. And a worker never asked, though a task's program can be told things too.

**Cause.** Each partition freezes when it hears of the epoch, and nothing outside the cluster carries that.

**Fix.** A client that cannot ask marks its call's id as that of an *unsure save*, and the partition counts those. A query uses a snapshot only if that count is one that it knew before it opened
its epoch, so no clock is trusted. Otherwise it has the partition hold such saves back for a second, and begins again. A worker asks too before it reports the result of a program or a function, and announces an unsure save by a call of its own.

**Test.** `sql::order::saves_stay_in_order_and_queries_are_answered_though_a_process_cannot_ask_for_the_epoch`, and `sql::order::a_programs_result_is_announced_while_partition_0_is_away`.

**Cost.** Each `exec` and Python task keeps its slots for one more read at partition 0, which those of one worker share. While partition 0 is away, each such task takes one more commit, and the first waits half a second.
Afterwards each SQL process takes its first snapshot again. A client that stays cut off from partition 0 waits up to a second for each query, or [longer if queries begin again](holds-on-unsure-saves-take-turns.md). There are two new calls and two new variables.
