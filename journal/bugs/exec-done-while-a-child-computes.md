# A task was done while a child still computed the rest of its output

**Overturned.** This fix guessed which processes matter. Now [a task waits for all of them](../ends-of-tasks.md).

**How it showed.** Found by reading. `echo header > out; for f in *.bam; do (n=$(count $f); echo $n >> out) & done`, without a `wait`, was done with the header alone if counting took over 10 s.
So was a task whose child had mapped an output into its memory, and closed the file.

**Cause.** Whatever had no output open, and [changed none for 10 s](exec-done-while-a-child-appends.md), was taken for an idle daemon. The keeper never looked whether it was idle.

**Fix.** What is left counts as at work while it uses a twentieth of a core, over 2 s. The 10 s of quiet count from the end of that. If it is still at work 20 s after the program's exit, or at `timeout_s`, the attempt fails.
An output that is mapped for writing counts as open.

**Test.** `cli`: `a_child_that_still_computes_or_has_an_output_mapped…`.

**Cost.** A program that has outputs and leaves a busy process now fails, though that process may have had nothing to write. One whose daemon works for a while is done up to 30 s after its exit. A keeper that waits looks through `/proc` every 2 s.
