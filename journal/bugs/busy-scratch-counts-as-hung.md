# A busy scratch disk counted as hung

**Found by** a model that tested the system at its limits. [A fix](hung-device-keeps-its-tasks-for-ever.md) had caused it.

**How it showed.** A worker's writes were limited to 10 MB/s, and 16 programs wrote with `O_DIRECT`. The worker killed them again and again, and the job never ended. `e2210dd9` took 52 s.

**Cause.** The examination's direct write stood behind 25 s of the programs' writes, and 20 s without an answer meant a hang.

**Fix.** After 5 s the examination asks Linux whether the device has ended other writes, and passes if so. Its write stays in the queue. When 32 such writes wait, which takes about three minutes, the next examination hangs.

**Test.** `a_write_that_waits_is_a_hang_only_if_its_device_ends_no_other`. The tester's job ended in 52 s, with one start of each program.

**Cost.** Btrfs and overlayfs name no device, so a hung device beneath them is found only after those three minutes.
