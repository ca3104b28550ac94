# Data in S3 and on shared disks

## The problem

A lab's reads are in a bucket or on NFS, and its results must end there. Staging them with s5cmd tripled the tasks, and after an object had changed, `--reuse` published the old result.
[The manual](../docs/outside.md) has the rules that came of it.

## Exporting

Only the chosen design was built. The others were rejected on paper.

| option | why not, or why |
| --- | --- |
| The attempt uploads before its commit | A losing or paused attempt publishes |
| A second phase of the same task | A new state in the scheduler, with its own leases, retries and recovery |
| A dependent task, with a staging path for each job | `--reuse` finds no old output, and nothing orders two jobs |
| **A dependent task, with one path for each URL** | Seals, `--reuse`, the check for two writers and "the later job wins" all apply unchanged |

The price is a second task, and a copy that stays in the cluster under `/.outside`.

**Order between jobs.** The copy is the authority, so objects carry no job number. An export notes the URL's version, uploads, checks that the copy is unchanged, and publishes with `If-Match`.
`object_store` has no conditional `CompleteMultipartUpload`, so a second client adds that header. One hole is known: an ETag is a hash of the bytes. If a later job publishes the very bytes that the URL had, between an export's check and its publishing, the condition still holds.
The export's commit then finds that the copy has changed, and exports again. Only an export that also dies at that moment leaves the older bytes, and its next attempt mends them unless its job is cancelled.

**Readers in the same job.** `after` names the program, not its export. Giving the export the user's id would have fixed that, but `task log` would then show the wrong task. So a reader takes its own job's copy from the cluster.
A first version merged the copies into the URL's listing. Since an export deletes nothing, a reader then saw files that an earlier run had left in an output folder. An output folder now hides the listing below it.

**Finding a worker.** Prefixes and needs are labels, matched by prefix, so the scheduler did not change. A task names the folders of its URLs, since each distinct set of labels is a queue of its own.

## What S3 does

These were tested against MinIO of January 2025, and not against AWS: listing over 1,000 keys, ranges with `If-Match`, multipart uploads, and `If-Match` and `If-None-Match` on both kinds of upload. A proxy holds an export's last request back until a later job has published.
A refusal's body may quote the key's id, so errors pass on only the status and the code. Without keys, `object_store` asks the instance's metadata address. We refuse instead, unless `AWS_METADATA_ENDPOINT` is set.
A listing drops the `/` of a folder's marker, so each empty object is looked up.

## Figures

`bench/outside.py`, with the **debug** build, one store, MinIO and all data in memory, on 16 cores of a busy machine. An object of 512 MiB, in MiB/s, for three turns:

| copy | 1 | 2 | 3 |
| --- | --- | --- | --- |
| s5cmd, to a file | 1347 | 1083 | 929 |
| a task's input | 1006 | cached | cached |
| `fs put` of a local file | 512 | 472 | 424 |
| `fs put` from S3 | 500 | 670 | 419 |
| s5cmd, from a file | 396 | 427 | 350 |
| `fs get` to S3 | 388 | 413 | 290 |

The worker peaked at 148 MiB. An input of 1,000 bytes added 0.7 ms of CPU in the worker, and 0.6 ms in the store.
With a folder for each of 1,000 tasks it added 2.6 ms in the store, which then has 1,000 queues. That will grow with the number of folders.

## What is left

- `fs cp`, a copy within the cluster that moves no bytes. It needs a file operation that adds references to another file's content, across partitions.
- A backup in a bucket is whole each time, passes through `$TMPDIR`, and does not resume. The next step is to put the backup's `Folder` behind a trait.
- A large object's copy starts over after an outage of over five seconds.
- The copies under `/.outside` belong to no team, and nothing frees them.
- Tasks with many distinct folders should share a queue: the scheduler could class them by the workers' prefixes.
- Transfers do not count toward the worker's `--buffer`.
- Python's `Client.files` takes no URL. `~/.aws` is not read.
- Neither the simulator nor the model has exports.
- Only `task log` tells of an outage. `task explain` should.
