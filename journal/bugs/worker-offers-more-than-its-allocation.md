# A worker under --mem-per-cpu offered the whole machine's memory

**Found by** a model that tested the release and had not written it.

**How it showed.** It did so for an allocation of 1,000 MiB, without a memory cgroup.

**Cause.** Only `SLURM_MEM_PER_NODE` was read.

**Fix.** `SLURM_MEM_PER_CPU` is read too.

**Test.** `crates/cli/tests/cluster/slurm`: `a_worker_in_an_allocation_offers_only_its_memory`.
