# Folders as inputs and outputs

**Outputs** needed nothing new in the stores. The keeper lists the folder, and its directories and files join the task's effects, which commit together.

**Inputs** are harder, since a directory's names may lie on many partitions.

| option | verdict |
| --- | --- |
| The submitter lists the folder | An earlier task may not have made it yet |
| The partition borrows every name at the start | It cannot list another partition's names, and a large folder would hold up its log |
| The worker lists it once | It could give one of two files that were written together |
| It lists again after the work, and reruns on any difference | An array that writes into the folder that it reads would rerun nearly every task |
| **It lists until two listings agree. After the work it reruns only if something given has changed** | Chosen. 300 tasks that wrote into their input folder each ran once |

The last check comes just before the commit, and not in it. So a task has a snapshot of a folder, which is less than the serial order that it has with files.

**An output that exists** is found by the partition, in the plan that looks up the inputs. A `stat` by the worker would have cost a round trip for each output. Only the first 10,000 outputs are checked so.

A debug build at a load of 60 to 200 saved 50,000 small files in 13 s, and 200,000 empty ones in 17 s, with the time to make them. To give the 50,000 took 34 s, and 1.1 s from [the cache](shared-inputs.md).
A folder of 100 tiny files cost each task 120 ms while it counted as too small for the cache. So each file counts as 32 KiB there.

## Later

The choice above lost data. Two listings can [both miss a moving file](bugs/input-folder-lacks-a-moving-file.md), a check in the worker [is not the commit](bugs/tasks-delete-each-others-input-folder.md), and [added files do matter](bugs/pack-and-delete-loses-a-late-file.md).
A folder is now listed under a watch, and the commit expects that watch and each node. Tasks that write into a folder that they all read pay for it, since they are done one at a time.
