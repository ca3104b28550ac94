# A folder for each sample stopped the cluster

**Found by** a model that used `e2210dd9` as a lab would.

**How it showed.** 20,000 short tasks each read `file://…/sN/reads`. After a minute a few hundred were done, the stores spun, and another job got nothing. 2,000 values of `disk_mb` did the same.

**Cause.** Each set of labels and scratch room has a queue of its own, and every entry walked all queues several times.

**Fix.** From format 15 on, a dispatch sees [a window of up to 48](../rows-and-dispatch-at-size.md) of a job's queues, and one more for each task that it starts.

**Tests.** The two tests of a thousand kinds in the kernel's `large_jobs.rs`. They bound the claims, of which there was one for each kind, and check the order and that no kind starves.
