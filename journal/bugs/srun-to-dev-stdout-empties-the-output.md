# `srun -e /dev/stdout` emptied the job's output

**Found by** a model that tested `97928c34`, with two smaller flaws.

**How it showed.** The job's earlier lines were gone. `sbatch -o none` made a file named `none`, and `aftercorr:ARRAY_2` dropped the index.

**Cause.** `srun` truncated whatever regular file the name led to.

**Fix.** It truncates nothing through `/dev/stdout`, `/dev/stderr` or a descriptor's link. `none` means `/dev/null`, and `aftercorr` refuses an element.

**Test.** `slurm::steps::a_stream_may_be_another_or_none_and_aftercorr_takes_no_element`. It fails with the binary of `e2210dd9`.
