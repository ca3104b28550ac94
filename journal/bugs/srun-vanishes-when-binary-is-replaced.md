# srun vanished when the worker's binary was replaced

**Found by** a model that tested the release and had not written it.

**How it showed.** Jobs failed with "srun: not found".

**Cause.** The runner linked to "tablestack (deleted)".

**Fix.** It then links to its own `/proc/PID/exe`.

**Test.** `crates/cli/tests/cluster/slurm`: `srun_is_there_after…`.
