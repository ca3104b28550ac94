# A task was done with an output that was still being written

**Overturned.** This fix guessed which processes matter. Now [a task waits for all of them](../ends-of-tasks.md).

**How it showed.** `clients/exec-done-with-unfinished-output`: `… | tee >(sort -n > sorted)` was done with 0 of 2,000,000 lines.

**Cause.** When the program exits, the keeper kills what it has left, and then read the outputs as they were.

**Fix.** While something that is left has an output open for writing, or an output is missing, the keeper waits, for up to 10 s. To fail at once made
`exec > >(tee out)` a matter of luck. It then stops what is left, and notes the files that it has open for writing. An output among those fails the attempt.

**Test.** `crates/cli/tests/cluster/programs/writers.rs`.

**Cost.** A look through `/proc`, only when a program leaves a process. A program that leaves a daemon whose log is an output now fails.

A child that opens the output anew for each line needed [another fix](exec-done-while-a-child-appends.md).
