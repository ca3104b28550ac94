# A task without outputs killed a child that was writing

**How it showed.** `exec-kills-a-child-that-is-writing`: `tee >(sort > /shared/sorted)` left an empty file, and its task was done.

**Cause.** The keeper waited for children only if the task declared outputs.

**Fix.** [A task is done when its last process has ended](../ends-of-tasks.md).

**Test.** `cli`: `every_process_is_waited_for…`.
