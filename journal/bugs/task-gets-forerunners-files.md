# A task found its forerunner's files, with its own input appended

**Found by** a model that tested the release and had not written it.

**How it showed.** When the running tasks' large inputs exceeded the disk cache, 2 to 4% of 600 outputs held another task's sample, and the job exited with 0.

**Cause.** A keeper passed its overlay on to the next task once it had cleared it. The cache removed a layer meanwhile, `getdents64` gave `ENOENT`, and glibc took that for the end of the list. So the folder passed for clean. The next small input was then opened for appending.

**Fix.** An overlay serves one attempt, and the code that passed it on is deleted. Each piece of an input now says its offset. The first creates the file exclusively, and each other must find the length that it expects.

**Test.** `crates/cli/tests/cluster/programs`: `a_task_finds_only_its_own_inputs…`; `sandbox`: `an_input_is_never_added_to_a_file_that_was_there`.

**Cost.** One mount and one unmount for each attempt with large inputs. That was not measured again; [the cache's journal](../shared-inputs.md) has the figures that once led to passing overlays on.
