# An interrupted restore could not be repeated

**Who found it.** A model that tested the manual's promises.

**How it showed.** A backup of 120 MiB was restored onto disks of 240 MiB, and the command was killed. Each repeat was refused for lack of room, and the cluster stayed closed.

**Cause.** The repeat planned with the room that the first try had left, and the holders wanted room again for blocks that they had.

**Fix.** While the cluster is closed, partition 0 does not lower a holder's room, from format 13 on. So the repeat makes the same plan. A holder writes only the blocks that it does not have intact.
Deleting the first try's blocks was rejected, since a late request of a dead attempt could delete those of the live one.

**Test.** `small_holders::a_restore_that_has_taken_most_of_the_room_can_be_repeated`, and the kernel's `a_repeated_restore_plans_with_the_room_that_the_first_had`.

**Cost.** With another backup or other holders, the first try's blocks still take room until a restore has finished.
