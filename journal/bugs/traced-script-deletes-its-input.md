# A traced script deleted its input after a refused save

**Found by** a model that tested `e2210dd9`.

**How it showed.** In `program > out && rm input` with `set -x` and a log on the mount, the save of `out` was refused, and `input` was deleted. `setsid -w program` did the same.

**Cause.** The first change that failed used the refusal up, here a trace line whose error nobody heeds. And a writer in another session was no part of the script.

**Fix.** A failure uses the refusal up only for changes that can do no more harm: a write for that file's writes, then making a name, truncating, and deleting or moving. The process that opened the file counts as a writer if its session differs.

**Test.** `mount::ordering::no_failure_that_a_script_ignores_clears_the_way_for_a_deletion`. It fails with the binary of `e2210dd9`.

**Cost.** After one refusal, a shell that goes on can get up to three failures of changes to names, and one for each file that it writes, in place of one.
