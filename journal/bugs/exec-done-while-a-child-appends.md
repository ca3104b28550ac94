# A task was done while a child still appended to its output

**Overturned.** This fix guessed which processes matter. Now [a task waits for all of them](../ends-of-tasks.md).

**How it showed.** `exec-done-while-a-child-appends`: `for n in 1 2 3; do echo $n >> out; sleep 4; done &` was done with one line of three.

**Cause.** The keeper waited only for a process that had an output open, and this one has it open for microseconds.

**Fix.** While anything is left of a program that has outputs, the keeper waits until those have stayed as they are for 10 s. If one still changes 10 s after the program's exit,
or has lately when `timeout_s` is up, the attempt fails. The wait ends with the last process, so `exec > >(tee out)` is as quick as before.

**Test.** `cli`: `a_child_that_opens_an_output_for_each_line_is_waited_for…`.

**Cost.** A program that has outputs and leaves an idle daemon is done 10 s later, or up to 20 s. With a `timeout_s` that ends within that time, it fails if a child changed an output after its exit.
The programs of `faults --real-work` leave such a daemon, so fewer of them run in a trial.

**Open.** `exec-done-though-a-child-sleeps`: a child that first does nothing for over 10 s. No wait can mend that. For any limit, `(sleep LONGER; echo >> out) &` and `(sleep LONGER; true) &` do the same until it is up,
and the second is the idle daemon that the manual promises to kill. Only to fail every task that leaves a process would, and with it `server & client > out`.
A child that computes meanwhile can be told apart, and [now is](exec-done-while-a-child-computes.md). To spare only those that have called `setsid` would fail that `server` too, and still miss `setsid sh -c 'sleep 15; echo >> out' &`.
Subshells, and children that are told an output's name, [now fail their task](exec-done-while-a-subshell-sleeps.md).
