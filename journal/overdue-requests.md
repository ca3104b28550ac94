# Telling a paused leader from a busy one

**Problem.** A client must leave a paused or cut-off leader about as soon as the other replicas have
elected a new one. But a leader that is merely busy looks the same from outside, and sending it the same
call again makes it busier: with 2,000 workers and megabyte calls, that is how a short stall becomes a
collapse.

**Options**, judged by reasoning alone:

| option | paused leader | busy leader |
| --- | --- | --- |
| a short timeout, then the next replica | left quickly | the follower points back, so it gets a duplicate at every timeout |
| a long timeout | the stall lasts as long as the timeout | left in peace |
| pings on each connection | left quickly, if the whole process is paused; not if it is cut off from its peers | 2,000 more requests a ping period |
| ask the other replicas who leads | left when there is somewhere to go | left in peace |

**Choice.** The last. After 400 ms a request is overdue, and the client asks the partition's replicas for
their status. Those questions are limited to five a second for each store, for a whole process, and one
answer corrects the hints for all partitions. The request moves when a status of the same or a later term
names another leader.

A frame can also simply be lost, with the leader unchanged. So a request is still repeated to the same
store, but only after 1.2 s (5 s for calls that bring new work, plus time for its size), and later each time.

A connection can be dead while its store is well: the machine has restarted, or TCP has backed off. So a call
that is costly to repeat sends one status request on its own connection when it is overdue, and a
connection that has owed a status for 2 s gets no new requests. Workers' exchanges send no such probes.

**A wrong first version.** It stopped listening for the first copy once it had sent the second. Working
through the numbers showed a cliff: at a latency just over 1.2 s every exchange would take 2.5 s, two of
them would outlast the 4.7 s in which a worker [must renew its leases](leases.md), and a slow store would make its workers drop their tasks. Now the first
copy stays awaited, and whichever is answered first counts.

Every repeat of a call that may have been logged makes its outcome doubtful. The client keeps that one
bit, and it decides between "nothing has changed" and "may or may not take effect" when it gives up.
