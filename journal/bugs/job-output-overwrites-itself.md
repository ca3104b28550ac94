# A Slurm job's output overwrote itself

**Found by** a model that tested the release and had not written it.

**How it showed.** A completed job that wrote `>>/dev/stderr` kept 5 of its 10 lines. On the mount, elements that shared a file failed with `ESTALE`.

**Cause.** The runner opened the file with `O_TRUNC` and without `O_APPEND`.

**Fix.** It truncates the file, and then opens it for appending.

**Test.** `crates/cli/tests/cluster/slurm`: `a_jobs_output_keeps_the_lines_of_every_writer`.
