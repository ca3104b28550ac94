# hung-disk-fills-the-sound-stores

While one store's disk hangs, the other stores keep up to `--kept-log` for it in every partition. If that fills their disks, they refuse all new work. Kill the store whose disk hangs.

**Who found it.** A model that tested the stores.

**How it showed.** [Its script](../../../checks/known/stores/hung-disk-fills-the-sound-stores.py) has the steps. The bug breaks B14, C2, C45, D3, D4 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the empty cluster still refuses one message after 60 s (store 2 has too little free disk; remove what is no longer needed); a sound store has 454 MiB of log, and 201 MiB free

**Likely cause.** A leader keeps its log for every follower that answers heartbeats, even one that is excused and makes no progress (`slowest_alive`). It should leave those out, and drop the kept log when it is short of disk.

**Not fixed.** No fix was tried.
