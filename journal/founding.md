# Founding a cluster exactly once

**Problem.** A replica with an empty disk must not vote, since it may have forgotten a promise. A new
cluster has nothing but empty disks. Something has to tell the two apart, and must not be said twice.

**Options.** The choice rests on reasoning alone.

- *A flag of the running store.* It ends up in a service file, and founds again when a disk is replaced.
- *A token in the data folder, removed at the first start.* A crash just after leaves a cluster that can
  never form.
- *A record in the log.* Damage that cuts the log back to that record would found again.
- *A token beside each log, removed after its first write and before that write is reported.* Until then
  the replica has promised nothing, so founding again is harmless. Chosen.

`tablestack store --found` leaves the tokens and exits, so it cannot be left in a service file. `up` does
the same for every store, and then renames one file. Before that rename no node has started and the
founding is simply done again; after it, never.
