# An output that could never fit kept the disks full

**Who found it.** A model that tested the manual's promises.

**How it showed.** Three stores of 60 MiB had a holder of 900 MiB beside them. A task with an output of 200 MiB still waited after 75 s, and nobody could save a file.

**Cause.** The cluster's room was the sum of all disks divided by the copies, though a disk takes only one copy.

**Fix.** From format 13 on, a disk counts for no more than one copy. Room for a majority of the copies still counts, so one full holder of three stops no upload.

**Test.** The kernel's `a_large_disk_makes_room_for_only_one_copy`.

**Cost.** Beginning an upload reads all the holders' rows, as opening a volume does.
