# Listings omitted a job of two partitions

**Found by** a model that tested the release and had not written it.

**How it showed.** A running job of `-p short,long` was missing from `squeue -p short,long`, and Nextflow declared it dead.

**Cause.** The filter compared the whole list with each name.

**Fix.** The record's list is split at commas.

**Test.** `crates/cli/tests/cluster/slurm`: `a_job_of_two_partitions_is_listed_under_each`.
