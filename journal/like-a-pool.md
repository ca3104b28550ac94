# Admitted flaws that a process pool or a shell shares

A model went through the losses and wrong answers that the journal and the manual of release 0.3 admit for functions and programs, and ran each beside plain Python or a shell.
A case is no bug if the cluster did what it was asked, and they give the same result.

| case | what was run | verdict |
| --- | --- | --- |
| An object of a daemon thread loses its tail | `test_as_in_a_spawned_pool.py` | The same in a pool. If the object holds its file directly, the cluster writes the tail and the pool does not |
| A library's finalizer beside a plain file loses its tail | A package's batch that writes to a module's log in `__del__`, on the cluster and in pools by `fork` and `spawn` | All three lost it. The manual says that what a module keeps may never be finalized |
| An assignment in a module does not reach the tasks | `test_as_in_a_spawned_pool.py` | The same in a pool by `spawn`, though not by `fork`. Only the module's values at import would tell an assignment from its own state, and nobody has kept those |
| A module's log that is opened with `"w"` keeps the last task's rows | `test_as_in_a_spawned_pool.py` | The same in a pool with several processes, each of which imports the module |
| `hash(None)` differs in a task's spawned children | Three tasks with a child each, on the cluster and in both pools, with Python 3.11 | Three different hashes in all three |
| `resume=True` gives a changed call its id's old result | `test_ids.py::test_a_script_that_resumes_runs_only_what_its_job_lacks` | That is what the option asks for, and [comparing calls was wrong both ways](ids-and-resuming.md) |
| A program that is signalled alone, and exits with 0, is done | `programs::like_a_shell` | The same in a shell |
| A dead producer's pipe gives a shorter job | `like_local_tools::a_pipe_hides_its_writers_death_from_run_and_put_as_from_xargs_and_cat` | The same with `xargs`. `--from` catches it |
