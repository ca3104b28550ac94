# Other tests' mounts failed the Python tests that expect one interpreter

**Who found it.** Runs of the tests beside other tests.

**How it showed.** `test_jobs_share_no_interpreter_and_few_stay_idle` and `test_a_task_saves_the_files_that_it_keeps_open_or_fails` each failed once, since a task had got a new interpreter.

**Cause.** A worker replaces its interpreters when its table of mounts changes. The fixture's own namespace had dropped only the copies of Tablestack's mounts, and not those of other tests' small disks.
Linux removes such a copy when its folder is deleted. With 400 mounts that were removed one by one, the first test failed at the first try. That the same happened in the two runs is inferred.

**Fix.** The fixture `lone` drops all the temporary mounts that it does not need, and the test then passed that try. The second test now appends, so it needs no single interpreter.
