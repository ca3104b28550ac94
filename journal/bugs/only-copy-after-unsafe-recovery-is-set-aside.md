# After an unsafe recovery, the only copy did not pass for one

**How it showed.** It was suspected from reading, and a unit test showed it. With a damaged `identity`, a sole survivor set all its files aside. With
a damaged `map` it would delete the replicas that had moved to it.

**Cause.** Whether others have copies was asked of the bootstrap map, since the real one may be what is damaged.

**Fix.** An empty file, `only-copy`, is made before a map that leaves the store the only voter of a partition, and removed after one that does not.
While it is there, such damage refuses the start.

**Test.** `a_folder_that_an_unsafe_recovery_has_left_alone_is_not_set_aside` in `crates/db/store`.

**Cost.** One more file in such a folder. Such a store needs its damaged file back, or a backup.
