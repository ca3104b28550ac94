# Reusing outputs

A job that failed in its last step could not be mended and resumed. `job retry` keeps the old definitions, and a new job fails on the first output that exists.
The aim was to skip what is still right, never to keep a wrong result, to need no flag on the first run, and to cost the night nothing.

## How others decide

From their manuals and issue trackers; we ran none of them for this.

| | compares | keeps its record | misses |
| --- | --- | --- | --- |
| Nextflow | a hash of the script and of each input's name, size and time; the bytes on request | in a cache beside the work folders, on every run | an input replaced with the same size and time |
| Snakemake | times, and since 7.8 code, parameters and the environment | in metadata beside the outputs | the same |
| Bazel | a digest of the action and its inputs' bytes | in an action cache | tools outside the workspace |

## What we chose

A program's commit leaves a *seal* in each output's node: a hash of its definition, its inputs' versions, the seals of the tasks before it, and the names and hashes of all its outputs.
In a job that reuses, the worker computes that seal from what it finds, and compares. The record is in the row that it describes. So it needs no table, no cleaning and no second commit, outlives its job, and goes when anybody replaces the file.
The attempt then commits like any other, and so is checked against races and survives failovers in the same way.

These rivals were reasoned about, and not built:

| rival | why not |
| --- | --- |
| Follow a file's writer to the old task's row | The row goes with `job rm`, and Python removes its unnamed jobs |
| The submitter drops the tasks that need not run | It would have to hold the whole graph, could not see spawned tasks, and its verdict would be old when the job runs |
| A cache from recipes to outputs, as in Bazel | It could bring back deleted outputs and functions' values, but would keep bytes alive and need eviction. Functions always run for want of it |
| Compare inputs by their bytes | Files that people put have no strong hash, and reading them all would cost more than many tasks do. A version costs only needless runs |
| The scheduler decides, with no lease | It would save a round trip, but no transaction can list a folder, so the worker would need the same code |

## Wrong first thoughts

- *Input versions are enough to carry a change downstream.* Programs also pass data through shared disks, and are then tied only by `after`. So a seal travels along `after`. A `sim` task with no program before it sends the old message and has no row.
- *Replace only the version that the attempt saw.* A slow task of the unmended job would then run again and overwrite the mended job's output. So job numbers order the writers, and a reuse too marks the output as its job's.
- *A folder is just many inputs.* A merge of `/parts` would read the parts of dropped tasks, and its own old output. It is not shown the latter, and fails on the former.

## Times

`bench/reuse` runs chains of two `cp`. These are seconds, with a test build and data in memory, on 32 cores whose load was about 100 from other work.

| tasks | first run | all reused | 2% run again |
| --- | --- | --- | --- |
| 100, three times | 0.17 to 0.34 | 0.17 to 0.20 | 0.17 to 0.21 |
| 100,000, once | 56 | 44 | 40 |

So a reuse cost most of what a trivial program does. In those runs, all lookups went to the partition of the outputs' directory. They were then moved to each task's own partition, and **that gain is not shown**.
To reuse 10,000 tasks took 5.6, 36, 56 and 30 s the first way, and 2.7, 27, 39 and 55 s the second, alternately, on a machine so busy that the first run took from 6 to 54 s. The night was not timed.
