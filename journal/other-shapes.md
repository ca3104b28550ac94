# Shapes from another hand

**Problem.** All of the generator's shapes were within their bound, which says little: the same mind wrote the system.
So `bench/jobs` has sixteen more, and they found what follows. [The figures](../docs/shapes.md) are of single runs.
For each problem only the chosen design was built, so the choices rest on reasoning.

**A task that reads a million files** did not end in 30 s. One entry claimed all its names, and another gave them up. Its loans then
fell idle while it ran, so its commit did it all again. On a busy machine each stall outlasted a lease, and the task began anew.
We could have spread the claims over many entries, but a million rows must then be kept and freed. Instead the transaction
borrows a stretch at a time and keeps no claim on those rows, whose loans linger. Its last plan is an ordinary one, so nothing about
serializability or progress changes. With a tree of three levels, which came at the same time, the job takes 13 s.
The last plan and the commit are still one piece each.

**Groups that mislead** cost half the rate, since 94 to 97% of mail crossed. Ignoring all groups would cost the night (19% for 13%).
Ignoring those that the graph cuts across would harm jobs whose groups own directories and exchange mail. So groups are dropped
only in a block where neither edges nor directories stay within them. With every task its own group, that went from 0.4 to 0.98 of the night.

**Blocks were sent about four times**, judging by the time that workers spent encrypting. A full leader refuses a block after it has arrived.
The store could stop reading instead, but reads share that connection, and a client takes two silent seconds for a dead link.
So a worker process lets whole files through [a throttle](../crates/client/src/throttle.rs) that follows the refusals. On a busy machine,
4,000 tasks went from 187 to 263 MB/s a store, with a file's window also widened from 4 blocks to 16, and the workers' CPU was halved. We expected more bulk partitions to help next, and they did not.

Small tasks beside the bytes run probably wait because their syncs queue behind the blocks. Smaller batches are the obvious cure. At a load of 150,
entries of 4 MiB, 1 MiB and 256 KiB gave a p99 of 311, 328 and 172 ms, at equal rates. That is too weak to act on, and needs a quiet machine.

**One collector** took a page of mail a step, and its steps cannot overlap. A step now takes up to sixteen pages, read four at a time.

**A partition that is down.** A plan must not depend on the cluster's health, or it could not be resumed. So only a new job leaves
the partition out, and a running submitter holds its chunks, up to a bound, and feeds the others.

**What removed nights left.** The disk was the logs' files, kept to be written over: 1.0 and then 2.0 GB after two small nights.
A log at rest now keeps three files at most. Of a store's memory, 520 MB stayed after a night of 400,000 tasks, and 360 once its idle threads
tidied up too. Forcing a collection from one thread gave back nothing.
