# The mount as a shared folder

**Problem.** Nextflow failed on the mount at `ln -s`, and Cromwell at `mkfifo`. It passed 3,353 of pjdfstest's 8,749 checks. An append sent the whole file.

## Rows

| option | verdict |
| --- | --- |
| a mode in every node | each of a night's 80 million files would pay for it |
| a table of its own | a name travels between partitions, and the second row would have to follow |
| **a field in the marks that are boxed already** | chosen. A task's plain output has none of those marks, so its row is as before |

A link or a pipe is an empty file with a mark, so loans, moves and the repair needed no change. The danger is a reader that takes it for an empty file.
So readers go through `Node::into_bytes`, and a name's home gives a task no copy of one.

**Links are not followed outside a mount.** Nextflow's targets are absolute paths of the machine, such as `/shared/work/ab`, and the stores do not know where the cluster is mounted. To follow only relative links would work on a small trial and fail on a pipeline.
We first thought that refusing `open` was enough. But fsspec said that a path through a link did not exist, and a `glob` under one found nothing. Both raise now.

## Permissions

With `default_permissions`, Linux would `stat` each directory of each path, and [that lists the directory](mount-times.md). So the mount checks modes itself. Linux opens a pipe without asking, which costs 15 checks.
`--allow-other` promised every user all rights, and workers that run tasks as another user rely on that. So owners count only with `--owners`.

| pjdfstest `85a8aea9`, of 8,798 checks | passed |
| --- | --- |
| tmpfs | 8,798 |
| the mount, with `--owners` | 8,574. Hard links account for 205 of the rest, pipes' modes for 15, and directories' counts of links for 4 |

Hard links would need a row for the file besides those for its names, and so a second loan for every use.

## Appends

To share blocks between versions would need a count of references for each block. But a replaced version is freed at once, so its reference can simply pass to the next.
`Extend` renumbers the new blocks to follow the old whole ones, and frees the old short one. A reader of the old version finds a longer block there, and takes that for freed.
Two bytes added to 400 MiB took 39, 47 and 233 ms. The whole file [had taken 1.3 s](mount.md).

## Unpacking a tree: a miss

The aim was 30 times a local disk's time. Each file took a call for each directory of its path, one to find its name free, one to make it and one to save it.

| option | verdict |
| --- | --- |
| let Linux remember directories | [it had given wrong errors](bugs/mount-rm-in-moved-directory-deletes-other-files.md) |
| make the name only at `close` | `O_EXCL` must hold across machines, and `tar` uses it |
| a lease on a directory | it would leave one call a file. It needs recalls from stores to mounts, and was not built |
| **read all the directories of a thread's last path in one call** | built: four calls at any depth |
| **save a writer's mode, owner and times with its bytes** | built: keeping modes adds no call |

`/usr/include/linux` has 763 files, three or four directories down. Each build unpacked it three times, side by side, with three stores, at a load of about 75 on 32 cores.

| ms a file | local | before | now | one synced write |
| --- | --- | --- | --- | --- |
| stores on ext4 | 0.19 to 0.27 | 37 to 40 | 22 to 33 | 1.8 to 1.9 |
| stores on tmpfs | 0.05 to 0.08 | 12.8 to 13.8 | 8.8 to 12.2 | |

`bench/tools` gave 17 to 19 s against 0.03 to 0.05 s. So the ratio is still 100 to 600, and a quiet machine has not been tried.
A local `tar` syncs nothing. On this disk one synced write alone takes 7 to 45 times its time for a file, so even leases might not reach the aim.
