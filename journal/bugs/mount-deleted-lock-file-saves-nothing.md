# Updates were lost under a lock file that each holder deletes

**How it showed.** Six processes on two mounts took a `flock`, began again if `fstat` counted no link, and deleted the file before they let go. Through descriptors
that stayed open they kept 1,790 of 1,798 increments, and two opens with `O_CREAT` failed with `ENOENT`.

**Cause.** Only the unlock saved the holder's changes. But once the name is gone, another machine can make and lock a new file, so the deletion is the real release.
And an `O_CREAT` that lost a race to make the file looked it up only once, when it could be gone again.

**A wrong guess** was that the late answer to a neighbour's lookup gave the deleted file its link back. The code allowed that, and no longer does, but the losses went on.

**Fix.** Before a file with a write lock is deleted, moved or replaced, the mount saves what the holder has written to other files. An `O_CREAT` tries until it has made or
found the file. An empty file can be opened although it was deleted since its lookup, so that no run of deletions ends in `ESTALE`.

Reading showed a second early release. Linux reports the end of a `flock` only after `close` has returned, and a map that was gone by then was not saved. The `close`
now brings mapped pages into their drafts.

**Tests.** In `mount::locking`: `a_holder_that_deletes_or_moves_its_lock_file_saves_first`, `a_lock_covers_a_map_that_goes_just_after_it`, and
`a_lock_file_that_each_holder_deletes_has_one_holder`, which is a race and failed in 1 of 7 runs before.
