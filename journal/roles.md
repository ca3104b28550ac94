# Roles: check at the socket, revoke through the map

**Problem.** Any client could call any procedure, also those that force a partition, and there was one SQL password.
All that follows rests on reasoning, except where it has a figure. Checking an exchange takes 120 to 160 ns (a release build, on a
machine that was very busy), where a task costs the stores tens of microseconds.

**Where to check.** In the kernel, each call would carry its caller into the log, and a forbidden one would cost a
write on three disks. At the socket it costs a look at the call's first bytes, and the replicas and the simulator need
know nothing of roles. The right is a column of the list of procedures, so a new procedure does not compile without one.
One case does not fit a list: looking up a path is a `Transact`, which observers need. Theirs are decoded and inspected.

**Another worker's task.** A worker reports under its id, which anybody who lists tasks can read. So one worker could finish another's tasks.

| option | against it |
| --- | --- |
| A credential for each worker, with its number in the id | Labs will copy one file to all machines, and then it protects nothing |
| The partition remembers a secret for each grant | It would be in the log and in a table |
| The id is a hash of a secret that comes with each exchange | One hash and about ten bytes an exchange |

We took the last. The key has 64 bits, like the id, so to take over one of 2,000 workers takes about 2^53 hashes within its life.

**Revocation.** Short-lived certificates need an authority that is online, and right clocks. A table on the map partition
needs a read for each connection, and a majority. The map itself already reaches every store by gossip and is on each disk
before it is used, so the list went there. A credential is known by a hash of its key and not of its certificate, because
the holder of an ECDSA signature can make a second valid one.

Each connection waits on a channel of its own for the word. One shared token would put a lock that 2,000 connections
share into every wake-up.

**Strangers.** The old bound of 1,024 handshakes bounded memory, but 1,024 idle sockets kept everybody out, stores too.
Sending the oldest away at once would make a crowd of workers evict each other for ever. So there is room for
such a crowd, and a second's grace. With that, `bench/reconnect` at 2,000 tasks a second (a debug build, on a busy machine)
broke 8,620 connections of 2,000 workers, and cost no election and no rerun.

**What we had not thought of.** Every request carries a time and an epoch, and stores jump to the highest that they hear.
An observer could have sent both to their ends with one read. Its epoch is now ignored and its time capped. Writers are still believed.
