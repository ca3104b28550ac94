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

The price is a second task, and a copy in the cluster under `/.outside` until it is exported.

**Order between jobs.** The copy is the authority, so objects carry no job number. An export notes the URL's version, uploads, checks that the copy is unchanged, and publishes with `If-Match`.
`object_store` has no conditional `CompleteMultipartUpload`, so a second client adds that header.
That is not enough, since an ETag is a hash of the bytes. So an export also [revokes the upload before it](bugs/late-export-replaces-restored-bytes.md).

**Readers in the same job.** `after` names the program, not its export. Giving the export the user's id would have fixed that, but `task log` would then show the wrong task. So a reader takes its own job's copy from the cluster, until that is exported.
A first version merged the copies into the URL's listing. Since an export deletes nothing, a reader then saw files that an earlier run had left in an output folder. An output folder now hides the listing below it.

**Finding a worker.** Prefixes and needs are labels, matched by prefix, so the scheduler did not change. A task names the folders of its URLs, since each distinct set of labels is a queue of its own.

## Receipts

At first the copies stayed for ever. That doubled the room, and gave two truths for one URL, from which came most of what the test below found.

| to free them | verdict |
| --- | --- |
| Declare them temporary | `--reuse` finds nothing, and runs everything again |
| Empty the file, and keep its inode | Readers' `Expect` still holds. But caches take an inode for fixed bytes, and the export's record of lineage has no output to keep it alive |
| **The export's `Seal` puts an empty version in its place** | Chosen. The receipt keeps the seal and the latest job, and gains a hash of the published version |

`--reuse` compares each receipt with its object, and runs the program again if they differ. A reader knows an output by its hash, so its recipe is the same before and after the export.
It expects nothing at its commit, since the export would have it run twice. If the bytes go while it fetches them, it begins again: 1 attempt in 480 of a trial.
Readers on a shared disk now rely on what another machine has just renamed, so they make NFS refresh its caches (`STATX_FORCE_SYNC`). No NFS server was at hand to test that.

## A second pair of eyes

A model that had not written the code tested the release build through the commands, with MinIO on loopback.

| found | now |
| --- | --- |
| An earlier job, or a `job retry`, read the cluster's stale copy after a user had replaced the object | It reads the object |
| An earlier job saw a later job's output whose export had failed | It sees it only if that has displaced an unexported copy from its own job or before |
| `--reuse` took `out/b`, moved over `out/a`, for `a`: files of one commit have one time | The receipt has the whole version |
| After `s3://b/a`, no job could write `s3://b/a/x`. With `--reuse`, none could turn a folder into a file, or write a folder over single files | The commit clears what is in the way |
| An export made a private file readable, and left out an empty output folder | The mode stays, and a disk gets the folder |
| By reading only: a file's version lacked its inode, so a link moved between two files of one size and clock tick went unseen. This kernel never gave two files the same times | It has the inode |

Nothing was found with odd names, links, loops, pipes, a missing bucket, a program that edits its input, or one URL as input and output.
Four jobs of 80 programs raced for the same URLs while workers, a store and MinIO were killed. A client read the outputs 2,920 times meanwhile, and 2,336 times after the changes. It saw no half file and no step back, and the last job's bytes stayed.

## Copies within the cluster

`fs cp` runs on the partition that owns the bytes, which adds a reference as an unsafe recovery already could. A message to the owner would race with the source's deletion.
A shared file cannot be extended in place, so a mount's first append to it writes it whole. The simulator's file clients copy too, against the same model.

## Backups that resume

Putting the backup's folder behind a trait would save the room in `$TMPDIR`, and allow increments. Keeping that folder after a failure was far less code: the local backup resumes already, and each object bears its file's hash.

## What S3 does

These were tested against MinIO of January 2025, and not against AWS: listing over 1,000 keys, ranges with `If-Match`, multipart uploads, and `If-Match` and `If-None-Match` on both kinds of upload. A proxy holds an export's last request back until a later job has published.
A refusal's body may quote the key's id, so errors pass on only the status and the code. Without keys, `object_store` asks the instance's metadata address. We refuse instead, unless `AWS_METADATA_ENDPOINT` is set.
A listing drops the `/` of a folder's marker, so each empty object is looked up.

## Figures

`bench/outside.py`, with a release build from before the receipts, one store, MinIO and all data in memory, at top priority on eight cores of a busy machine. An object of 512 MiB, in MiB/s, for three turns:

| copy | 1 | 2 | 3 |
| --- | --- | --- | --- |
| s5cmd, to a file | 493 | 714 | 766 |
| a task's input | 1041 | cached | cached |
| `fs put` of a local file | 738 | 815 | 824 |
| `fs put` from S3 | 630 | 620 | 693 |
| s5cmd, from a file | 573 | 614 | 700 |
| `fs get` to S3 | 624 | 747 | 638 |

So the worst turn has 0.87 of s5cmd. A debug build had 0.75. The worker peaked at 114 MiB. An input of 1,000 bytes added 0.5 ms of CPU in the worker, and 0.3 ms in the store.
With a folder for each of 1,000 tasks it added 1.1 ms in the store, which then has 1,000 queues. That will grow with the number of folders.

## What is left

- A backup in a bucket is whole each time, and passes through `$TMPDIR`.
- A large object's copy starts over after an outage of over five seconds.
- Receipts, and copies whose export has failed, stay until somebody removes them.
- Tasks with many distinct folders should share a queue: the scheduler could class them by the workers' prefixes.
- Transfers do not count toward the worker's `--buffer`.
- Python's `Client.files` takes no URL. `~/.aws` is not read.
- Neither the simulator nor the model has exports.
- Only `task log` tells of an outage. `task explain` and `attempts` should, but `Outcome::Abandoned` has no reason.
