# Half a job file passed for whole when its producer died

**Later.** `--from COMMAND` ends this as a known issue: the submitter starts the producer, and seals the job only if that exits with 0.
It uses `pipefail`, since `producer | filter` would hide the death again. A failed producer leaves the job open and not invalid, because a night that is
30M tasks in can be resumed but not run anew. The test is `submitting::a_job_from_a_command_is_whole_only_if_the_command_succeeds`. The proof below still holds for a bare pipe.

**How it showed.** `dead-producer-passes-for-whole`: in `producer | tablestack run -`, a producer that is killed at the end of a line leaves a job that is `done`, with only the tasks so far.
`tablestack generate` and `exec --print` always died there, since standard output is buffered by lines.

**Cause.** A pipe ends in the same way whether its writer has finished or died.

**Fix.** Our own producers write pieces that a pipe takes whole, and end each but the last within a line. So their death leaves a bad line, and the job is invalid. The manual shows how any producer can be made to do that.

**Test.** `cli`: `what_our_own_producers_leave_when_they_are_killed_is_no_job`.

**Cost.** Those two write 4 KiB at a time.

**Closed as no bug.** `like_local_tools::a_pipe_hides_its_writers_death_from_run_and_put_as_from_xargs_and_cat` shows that a shell's tools do the same.
For another producer, or one that dies before its first byte, no fix is possible. The first lines of a valid job are often a valid job, which the format obliges us to run, and it has no last line that could be demanded.
The reader gets the same bytes and the same end in both cases. Nor can it ask how the producer ended: that is the shell's child, or behind `cat` or `ssh`, and may have been reaped before the reader starts.

**Tried.** A prototype looked in `/proc` for the process whose standard output is the pipe, and asked how it had ended. Of 30 producers that were killed at once, it saw none.
Of 30 that were killed after half a second, `/proc` told of 2, since the shell reaps them first. A pidfd's `PIDFD_GET_INFO` told of all 30, but it needs Linux 6.15 and `unsafe`, which the workspace denies.
Nor would it help with a producer that fails by an exit code: a sound `for …; do test … && echo …; done` can end with 1 too.

Neither `rustix` 1.1 nor `nix` 0.32 has a safe form of that call. So a second prototype listened to Linux's process events (`cn_proc`), which need no `unsafe`, for the death by a signal of whoever wrote to the pipe. In 30 runs each:

| the producer | the prototype |
| --- | --- |
| is killed after 2 s | caught all |
| is killed at once, as in the script | caught none: it is gone before the reader looks |
| is killed behind `cat` | caught none |
| is killed inside a container's namespaces | could not listen |
| is sound, and kills a helper that has the same output | took all for dead |

It was not kept. It must follow the processes of the whole machine, from a queue that may overflow, and then guess which of them is the producer. Whether a job is refused would depend on where and how fast it dies, so every producer would still need `|| echo broken`.
