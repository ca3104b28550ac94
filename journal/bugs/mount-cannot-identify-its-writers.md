# A mount in its own PID namespace knew no task

**How it showed.** A shell task wrote through a mount that ran in a PID namespace of its own. The save was refused, the shell ignored that, and the task was done with an empty file.

**Cause.** Linux gives the number 0 to a caller outside the mount's namespace. The mount found no keeper above process 0, took the caller for a program that is no task, and so never [called the worker](mount-task-done-without-its-save.md).
A mount whose `/proc` belongs to an outer namespace had the same fault: it looked up a stranger under the caller's number.

**Fix.** The mount refuses to open or create a file for writing unless its own namespace's `/proc` shows the caller. The caller gets `EIO`, and the log says where to run the mount. Reading works as before.

**Other ways.**

- To refuse to mount in an inner namespace would also stop a container that holds the mount and all its users, which is safe.
- To call every worker on the machine would not tell the mount whose save was refused.

**Test.** `mount::tasks::a_mount_that_cannot_identify_a_writer_refuses_it`.

**Cost.** One more read of `/proc/N/status` at each open for writing, and two at a creation. A mount in a container needs the host's PID namespace to serve writers outside.

**A later edge: `hidepid`.** That option can show the mount a writer and hide its keeper, as when programs run as another user. The writer then passed for no task.
Where the line of ancestors ends early, the mount now looks for the keeper's socket in `/proc/PID/net/unix`. The test is `a_mount_finds_a_keeper_that_proc_hides`.
