# A hung device kept its tasks for ever

**Found by** a model that tested the system at its limits. `e2210dd9` has it too.

**How it showed.** The device under a scratch disk hung, and programs that synced their outputs stuck. Their job never ended, though they had time limits and other machines idled. `job cancel` hung too.

**Cause.** The worker's examination wrote a byte into the page cache, which succeeds on such a device. And the worker waited without limit for a killed process, unless that examination hung.

**Fix.** The examination writes a page with `O_DIRECT`, so it meets the device. And a keeper counts as gone 20 s after all its processes have been killed, whatever disk they wait for. So a time limit or a cancellation also ends a task on a hung shared folder.
A process that the worker may not kill is still waited for.

**Test.** `a_program_whose_device_hangs_goes_to_another_machine`, and [that of the stuck program's child](hung-scratch-leaves-a-child-running.md). The tester's job now ends after 25 s.

**Cost.** A worker that runs a program for over 2 s writes a page to its scratch disk every 2 s, and once after each failure.
