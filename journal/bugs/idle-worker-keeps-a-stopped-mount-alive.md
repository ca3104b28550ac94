# An idle interpreter kept a stopped mount alive

**Found by** a model that tested `97928c34`.

**How it showed.** After one Python function had run on its machine, a mount did not end at SIGTERM, though no file was open.

**Cause.** Where unmounts do not propagate, the idle interpreter's namespace keeps a copy of the mount. The worker noticed that the mounts had changed only when it next wanted that interpreter.

**Fix.** It also looks whenever it renews its idle interpreters, and ends the outdated ones. A task that still runs keeps the mount, since it may be using it.

**Test.** `test_an_idle_interpreter_lets_a_mount_end`. The tester's script has the same steps, and fails without the fix.
