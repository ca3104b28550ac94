# A voter without room kept its partition from deleting

**How it showed.** `short-voter-blocks-deleting`: the store with the smallest disk was away while the others filled, and then one of those died. Large files could not be read, and deleting half of them did not help.

**Cause.** A replica installed a checkpoint only together with all its bytes. They did not fit, so the partition had no majority, and without one it could free nothing.

**Fix.** If the bytes do not fit, and the voters that have come as far as the checkpoint are no majority, a voter takes the rows alone. The bytes go on its list of gaps, as if they were damaged, and the refill fetches them as deletions make room.
It acknowledges no new entry without its bytes, and `status` calls it behind meanwhile. Mending now leaves the last of the reserve alone, since what it fills may be a hole.

**Test.** `full_disks::a_voter_that_has_no_room_for_the_files_makes_a_majority_and_fetches_them_once_some_are_deleted`.
The script killed the second store *before* the short one was back. If that one has been [excused](one-store-missing.md) by then, the two that are left cannot go on, whatever their disks. So the test lets it return first.

**Cost.** The partition serves while some files have only one copy that is up. A store with less than a quarter of its reserve left mends nothing until it has more.
