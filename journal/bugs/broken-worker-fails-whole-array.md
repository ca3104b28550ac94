# The runner hid why a script had not run

**Found by** a model that tested the release and had not written it.

**How it showed.** A worker without the shared folder failed 36 of 40 sound elements. And a script that was signalled with its worker was FAILED, where a program runs again.

**Cause.** The runner exited with 1 in both cases.

**Fix.** It exits with 126 if the script never started, and with 128 plus the signal if one ended it.

**Test.** `crates/cli/tests/cluster/slurm`: `a_job_that_one_worker_cannot_start…` and `a_script_that_is_signalled_with_its_worker…`.
