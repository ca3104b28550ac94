# runaway-with-large-arguments-fills-the-disk

A job that spawns without end, and gives each child a megabyte or more, fills the stores' disks and stops all jobs.

**Who found it.** A model that tested [the fix for smaller arguments](../runaway-with-arguments-fills-the-disk.md). `e2210dd9` has no rule for runaways.

**How it showed.** [Its script](../../../checks/known/operations/runaway-with-large-arguments-fills-the-disk.py) has the steps.

**Cause.** A partition estimates a job's size from its own part, and counts an argument for at most 128 KiB.

**Not fixed.** Counting them in full caught arguments of 1 MB, but not of 2 MB, and failed a sound job. The partitions would have to add their counts up.
