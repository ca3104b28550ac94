# A client that was cut off from partition 0 saved out of order

**How it showed.** In the recorded histories, seed 32006: during a split, 2 of 815 snapshots had a later save without an earlier one of another process.
The script `snapshot-out-of-order-without-partition-0.py` then showed it with a client that a firewall kept from the stores of partition 0.

**Cause.** A client asks partition 0 for the epoch before it saves. One that had no answer in half a second saved all the same.

**Fix.** Such a save is [marked as unsure](snapshot-of-two-programs-out-of-order.md), and a query that may have missed one begins again.

**Test.** `sql::order::saves_stay_in_order_and_queries_are_answered_though_a_process_cannot_ask_for_the_epoch`.
On `99d0c23` the script ran twice, and none of its 1,726 snapshots was out of order. It is a race, so that alone would prove little.

**Cost.** That of the fix.
