# A task was done while a subshell slept before it wrote

**Overturned.** This fix guessed which processes matter. Now [a task waits for all of them](../ends-of-tasks.md).

**How it showed.** `exec-done-though-a-child-sleeps`: `echo 1 > out; (sleep 15; echo 2 >> out) &` was done with one line of two. So was any script that forgot its `wait`, if its subshells waited 10 s for the network.

**Cause.** Whatever [neither wrote](exec-done-while-a-child-appends.md) [nor computed](exec-done-while-a-child-computes.md) for 10 s was taken for an idle daemon.

**Fix.** The keeper looks at what it is about to kill. The attempt fails if that is a fork of the program that has neither become another program nor left the session, as a subshell with commands left to run is.
It also fails if a process has an output's name among its arguments. Neither counts in a branch of the tree in which something listens on a socket, so `(cd site; server; echo stopped) & client > out` is done.

**Test.** `cli`: `an_idle_subshell_or_a_child_that_was_told_of_an_output…`.

**Cost.** A program with outputs now fails if it leaves such a process that had nothing to write, such as `(sleep 3600; kill $$) &`, a monitoring loop in a subshell, or `tail -f out &`. The error says to wait for it or kill it.

**Open.** `exec-done-though-a-child-sleeps`, whose script now has the child in a file of its own. `sh late &` and `sh idle &`, where the first ends with `echo >> out`, look and do the same until the sleep is over. Only running them on tells them apart, and the second may never end.

| also weighed | why not |
| --- | --- |
| Failing every task that leaves a process which could write to its folder | All can. It fails `server & client > out`, and whatever starts an agent, which the manual says are done |
| Failing if a process that is left has a child | That is also every daemon that a script or `sh -c` has started |
| Killing the sleeper first, to see what its parent then writes | It runs commands that were never due, as in `sleep 1d; rm -r …`, or `fetch > part; mv part …` on half a file |
