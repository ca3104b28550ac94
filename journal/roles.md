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

## The mechanisms in full

Each procedure names its right in [its service's list of procedures](../crates/os/protocol/src/procedures/mod.rs), or in
[the database's own](../crates/db/wire/src/builtin.rs), and a store checks it as the request comes off the socket.

`authority.issued` lists what has been issued.
Where a worker has run from that folder, a new `NAME.toml`, and each file that `up --add-stores` has changed, is a link into `issued-credentials`, which programs cannot see. Hand it out with `cp` or `scp`, which follow the link.

Revoking needs an admin and the map partition's majority. Each store ends that credential's connections, on
all its ports, as soon as it hears, and remembers. The command waits for that, and names any store that has not
heard: one that is cut off lets the credential in until it reaches another store. A store that starts asks the others what is revoked before it opens a port,
for up to two election timeouts, so an old or empty disk lets nobody back in. If it reaches none, it cannot know. A revoked admin still cannot take such a store over, since [an unsafe recovery](../docs/operations.md#unsafe-recovery) is started only on a store's own machine.
Each store notes it beside its data folder too, and the command in the list `revoked` in the cluster's folder, so that [a restore](../docs/operations.md#a-restore) does not undo it. It refuses an access file of another cluster than the folder's.

A password is a credential's id and the store's signature of it. Any store tells a certificate's owner the password. Only an observer can sign in by a link. A holder's certificate cannot pass for a store's.

Workers may share one file and still cannot speak for each other. At each start a worker draws a secret key, its id
is a hash of that, and every report must come with the key, as its *session proof*. So must a read of a task's messages, which is answered only while that
worker holds the task's lease. The values of a Python job are read with the job's own key, which comes with the leases of its tasks.

Stores take the time and the snapshot epoch only from each other. A call that claims a later one is refused until a store
confirms it. The exception is an outage of all stores: in the first 15 s after it, clients may bring the clock up to 15 s past the
end of the log, which makes up for time that no store has counted.

A store opens a tunnel only to the port of another store in its own map, and reads nothing of what passes.

## The bounds on connections in full

| who | bound, at each store |
| --- | --- |
| strangers at its own port | 4,096 at a time, for 5 s each. When that is full, the one who has waited longest goes, after a second |
| strangers at the SQL port | 512 at a time, for 10 s and 16 KiB each; likewise |
| one observer's credential | 256 connections, frames of 4 MiB, 16 MiB of unfinished frames, and 128 MiB of answers that it has not read |
| one submitter's | 4,096 connections, frames of 68 MiB, 272 MiB of unfinished frames, and 1 GiB of unread answers |
| one worker's or admin's | 65,536 connections, and frames likewise |
| tunnels to other stores | as many as the credential may have connections, with 32 KiB each. Each counts as two open files |
| strangers at the HTTP port | 256 at a time, for 10 s and 256 KiB each; likewise |
| HTTP requests | 64 at a time, for 90 s each; bodies of 128 KiB and answers of about 1 MiB; 8 more SQL sessions |
| SQL sessions | 100, of which five are kept for admins; messages of 1 MiB, and a malformed one ends its connection with `08P01`; [limits on time and memory](../docs/sql.md) |

A store reads at most 64 MiB of file bytes at a time for one observer's credential, and 256 MiB for any other. Further fetches wait.

With a low limit on open files the numbers of connections shrink to shares of it. All credentials together may have half, and admins a sixteenth more. The strangers
at each port have a sixteenth. That leaves the store four sixteenths for its own files and its peers. A frame over 64 KiB must keep
coming, by 128 KiB in every 30 s, and while its credential's allowance is used up it may stand still for only 2 s, if it is over 4 MiB or all the others stand still too. One that is too large, too slow, damaged or senseless ends its connection.
