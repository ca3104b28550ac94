# A backup that had filled its disk blocked later ones

**Who found it.** A model that tested the manual's promises.

**How it showed.** Five backups of 60 MiB failed on a disk of 100 MiB, whose only finished backup had 10 MiB.

**Cause.** Packs that have an index were kept for the next try, and freed only after a backup had succeeded.

**Fix.** A backup that fails for lack of room or quota deletes all that the folder's manifest does not cover. It reads the manifest anew for that, and deletes nothing if it cannot.

**Test.** `whole_backups::a_backup_that_fills_its_disk_gives_the_room_back_and_keeps_the_earlier_one`.

**Cost.** The next backup copies those bytes again.
