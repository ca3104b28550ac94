# A transaction on a million names borrows them a stretch at a time

**Problem.** A task that reads a million files ([`gather-all`](other-shapes.md)) did not end in 30 s. One entry claimed all its names, and another gave them up. Its loans then
fell idle while it ran, so its commit did it all again. On a busy machine each stall outlasted a lease, and the task began anew.

**Options.** Only the second was built, so the choice rests on reasoning.

1. *Spread the claims over many entries.* A million rows must then be kept, and freed.
2. *Borrow a stretch at a time, and keep no claim on those rows,* whose loans linger. The last plan is an ordinary one, so nothing about
   serializability or progress changes. Chosen (`7c8702e`).

**Measured.** With a tree of three levels, which came at the same time, the job took 13 s, in one run. The last plan and the commit are still one piece each.

**A commit of a million writes** is still one piece. Its plan finds rows by hash, and it copies its effects once. With 300,000 writes and as many
messages, the longest entry went from 535 to 244 ms in one pair of runs, and from 382 to 243 in another. To bound it, its rows would have to be
put in place over many entries and hidden until the last, from listings and snapshots too. That was not built,
and `scatter-all` [misses its bound](runs/shapes.md#shapes).
