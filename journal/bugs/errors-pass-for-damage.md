# A lack of open files deleted a partition from every store

**Found by** a model that tested the stores and had not written it.

**How it showed.** Three sound stores started with a low limit on open files. Each set its checkpoint aside. The next start set the empty folder aside in its place, and no pack was left on any disk.

**Cause.** Every error in loading a checkpoint became `Damaged`. `set_aside` deleted an earlier folder of the same name.

**Fix.** The pack reader keeps the real error, and only a wrong checksum, a short file or a bad sector is damage. A later folder in `damaged/` gets a number.

**Test.** `file_errors::a_checkpoint_that_cannot_be_read_for_a_moment_is_not_set_aside`, `nothing_that_was_set_aside_is_ever_replaced`. The other tests of `file_errors` fail each kind of file operation in turn.

**Cost, and what is left.** `damaged/` grows until an operator empties it.
