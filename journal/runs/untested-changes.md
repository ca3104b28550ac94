# A test of the changes that had had no tester

A model that had written none of the code drove real clusters of three stores through the commands and Python, on one machine at a load of 50 to 330.
The build is a release build of `e2210dd9`. *Fixed* is a debug build with the fixes below. The drivers were throwaway scripts.
Faults came every few seconds: a store was killed or paused for up to 6 s, or a worker was killed, stopped or paused for up to 10 s.

## Finds

| | state |
| --- | --- |
| [A later job's folder swallows an export](../bugs/later-folder-swallows-an-export.md), and both jobs are done | fixed |
| An export to the worker's prefix itself waits for ever; of two racing jobs the later fails | fixed with it |
| [`replicas set 1` keeps a damaged replica](../bugs/fewer-replicas-keep-a-damaged-one.md) | fixed |
| [`replicas set 1` keeps a damaged checkpoint](../bugs/fewer-replicas-keep-damaged-rows.md) | fixed |
| The end of an executor's `with` raises "does not have those bytes intact", if another thread drops used futures meanwhile | fixed: nothing is freed once the removal has begun |
| [A child finds its parent's result freed](../bugs/child-finds-its-parents-result-freed.md) | fixed later |

## Runs

| what | how it was judged | size | wrong |
| --- | --- | --- | --- |
| [Programs](../short-programs.md) with inputs and outputs of up to 18 MB, late children, daemons and time limits. They spoil their inputs, and leave litter and modes | Each checks its folder and `TMPDIR`, and takes locks for its slots, its licence and its own id. Outputs and logs against a model | 3 runs, one with `--trust-programs` and one with small caches: 16,000 tasks, 37 faults, 46 pauses of a job, 18 cancels and retries of a job, 16 cancelled tasks | none. Three programs began up to 0.18 s after a pause had returned, which a slot taken before it allows |
| SIGTERM to a worker and its programs, half the time to its keepers too. The programs then exit with 0 | No short output | 1,500 tasks, 13 signals | none |
| [Python's values](../python-values.md): random graphs and maps over arrays, frames and bytes, which each task spoils. Futures are dropped at random. Named jobs are resumed by a second client | Hashes against a model | 2 runs, one *fixed*: 3,618 tasks in 16 rounds, 1,308 values, 38 faults | none |
| Twelve aimed cases of freeing and sharing, such as cancels with retries, callbacks, asyncio, forks and reused buffers | | | the last two finds |
| [Exports](../outside.md) to MinIO and a local disk, by a team's submitter, so with `/.outside` closed. Three jobs at a time race for twenty files and folders, some with `--reuse`. MinIO is killed and paused too | A reader sees no torn file and no step back. Each done export's files are there, or a later job's | 45 jobs, 10 cancels, 8 retries, 10 faults, 7,686 reads | **26 of 1,078 files missing** |
| The same, *fixed* | | 51 jobs, 8 cancels, 6 retries, 10 faults, 9,447 reads | none of 1,163. 26 exports failed, and named the later job |
| `replicas set 3 --large-files` 1 or 2, on 3 stores, 4 holders and 7. Two copies were zeroed in places, cut or removed | 40 files, read after a restart | 8 runs | none |
| `replicas set 1`, with two stores' blob logs damaged | likewise | 1 run; 1 *fixed* | **16 lost**; none |
| [Placement by names](../following-names.md): two jobs of 10,000 `sim` tasks overwrite, swap, move, delete and remake files and directories in 6 or 200 folders, with and without groups, in order and shuffled. Three clients write there too | The digests and every file, against a serial model | 4 runs: 80,000 tasks, 102 faults, 29,900 calls of clients, nearly all in the two runs with 6 folders | none |

A fifth run of the last kind, *fixed*, outlasted its driver's 300 s. Its jobs ended as done, with no pause of over 5 s while they had workers, but their files were not compared.
With six folders the graph is nearly a chain. A planted lie was caught by the checkers of programs, values and names.

Each run of exports left three tickets under `/.outside/tickets`. They stay until their URL is exported again.

**Not tried:** network cuts, power cuts, full disks, `--run-as`, NFS, AWS, and a reader of another team at `/.outside`.
