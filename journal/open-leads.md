# Open leads

Models that read the code, the manual and this journal listed these flaws. Some were seen once in a long run, and most are known only from reading.
None has a script, and none is fixed. Each is to end as a fix, as a real try that shows that it does not happen, or as [a known issue](../README.md#known-issues).
[The check for 0.2](runs/release-check.md) has a few smaller findings. The leads about losses and wrong answers [have been settled](leads-settled.md).

## Data may be lost, or an answer wrong

| lead | what may happen |
| --- | --- |
| `far-clock-overlaps-tasks` | If a worker's time is over 10 s ahead of the cluster's, [its tasks' times are estimated](bugs/wrong-clock-mistimes-tasks.md#waiting-in-place-of-guessing), and may overlap. The work does not. |
| `outage-does-not-age-a-parked-call` | While the cluster's clock is ahead of the wall clocks, an outage of all stores does not count toward [a parked call's deadline](bugs/late-put-after-a-clock-step.md). From reading. |
| `shortest-lifetime-outlasts-a-hasty-caller` | A client with a timeout of a second or two, which has idled while the cluster's clock was braked, can give its first call [a deadline that is too late](bugs/late-put-after-a-clock-step.md). From reading. |
| `unguarded-scratch-loses-writes` | Under `--run-as`, `--trust-programs` or Landlock, [a write that the scratch disk loses](lost-scratch-writes.md) is noticed only in the cache and as a hole in an output. A function's own files are never checked. From reading. |
| `reinstalled-store-serves-alone` | A grown cluster's first store that is bootstrapped again on a wiped machine [serves an empty cluster](bugs/reinstalled-first-store-begins-an-empty-cluster.md) until another store reaches it. |

## Somebody may get in

Ten leads [have had a try](leads-settled.md#who-may-get-in). Seven of them showed, and are not fixed: they lie within what the manual says, in three cases by a sentence that was added for them. Four more are known issues.

## Work may stop, fail or run again

| lead | what may happen |
| --- | --- |
| `many-jobs-read-little-locally` | Among [120 jobs on 240 machines](runs/true-bytes-on-machines.md#240-machines), 24% of the large reads were local. It was not traced. From reading: a job with a rival is placed on all partitions, and an input counts as near only while its writer stays at the reader's partition. |
| `slow-store-link-costs-five-seconds` | One store's link at 20 Mbit/s took a bytes run from 5.5 s to 10.9, and one link that loses 5% of its packets to 7.7. Single runs, on eight machines in namespaces. |
| `unwritten-room-stays` | Room that a holder has allocated, and that a crash left unwritten, is freed only with its volume. From reading. |
| `repair-does-not-yield` | Twelve copies at once slowed their receivers' syncs to 60 to 250 ms, and [those gave their leaderships to one store](bad-night-on-machines.md#not-done). That file has four more leads. |
| `silent-full-store-stops-submissions` | A slowed store that was nearly out of disk stopped answering, and [all submissions went on waiting for it](runs/release-0.3-on-machines.md#the-bad-night). Seen once. |
| `starved-nodes-rerun-tasks` | On machines that are [far short of cores](where-the-time-goes.md#a-thousand-nodes-at-b7b1f2df), workers lose their leases, and a task that loses six fails. |
| `stripes-are-slow-on-uneven-machines` | On 216 machines with broken links the true bytes made [94 tasks a second each](where-the-time-goes.md#the-true-bytes-at-842bd6b7), where release 0.2 once made 130. On 32 sound ones they are faster than at `ddf19c2d`. |
| `first-closing-fails-uploads` | Large uploads that are under way fail once when a cluster's first team directory is set. |
| `readers-resume-late` | With three of a stripe's holders down, waiting tasks resumed 14 s after one was back. `task explain` meanwhile blamed the stores. |
| `worker-outlives-its-local-cluster` | If a local cluster's folder or program is deleted while it runs, `down` cannot stop it, and [its workers go on](bugs/worker-outlives-its-local-cluster.md). |
| `mapped-reader-of-a-busy-log-gets-sigbus` | A read-only map of a log that two machines append to got SIGBUS in several runs, also in format 13. |
| `users-mount-gives-a-map-sigbus` | On a mount that is not root's, a map with no open descriptor gets `SIGBUS` once a lock has shown a shorter version. From reading. |
| `one-end-changes-all-waiting-rows` | A store can take [twice its memory limit](bugs/one-end-changes-all-waiting-rows.md) when millions of tasks wait. `run` submits only a little ahead, and so avoids it. |
| `workers-keep-stores-from-forming` | A thousand nodes that start at once on one overloaded machine [may form no cluster](runs/release-check.md). On machines, a slowed store that came up 6 s after 2,000 other nodes [answered nobody for over two minutes](runs/release-0.3-on-machines.md#the-bad-night). |
| `memory-that-nothing-bounds` | Calls are weighed against the leader's free memory, so a smaller store can be overrun. |
| `huge-commit-stalls-partition` | A commit of a million files held its partition up for 5 s. |
| `packed-pages-stall-calls` | On full stores, an entry that touches many packed pages made calls wait for 10 s. |
| `bad-sector-costs-idle-store-all-logs` | One bad sector can make an idle store give up the logs of all its partitions. |
| `last-entrys-damage-stops-partition` | Damage to the last entry's blob on all replicas needs an unsafe recovery. |
| `damaged-message-blocks-mailbox` | A message that is damaged on every store holds up its mailbox. |
| `woken-twin-store-exits` | A frozen store that wakes beside its replacement exits. |
| `leaders-change-with-no-fault` | The night on 256 machines had 143 changes of leader with no fault. |
| `starved-store-reruns-tasks` | With one store almost without CPU, programs ran again in one run of seven. That was never traced. |
| `slow-leader-hands-over-late` | On an overloaded machine, a store that limped or had a slow link [kept a leadership for 11 s or more](runs/check-for-0.3.md#the-repeat-after-the-last-fix). Writes waited for up to 11.7 s, and tasks ran again. |
| `drain-reruns-tasks` | Draining stores over a weak link made 23,306 tasks of live workers run again. |
| `reassignment-took-28-seconds` | On overloaded machines a dead worker's task waited for 10 to 28 s, and for 13 s in [a bad night](runs/release-0.3-on-machines.md#the-bad-night). It took [37 s](runs/bad-and-sick-nights.md#the-bad-night) in a night in which a partition stalled for 40 s, and [11 s](runs/last-bad-and-sick-nights.md#the-bad-night) beside a stall of 3.9 s. |
| `task-returns-to-a-worker-that-cannot-read` | A task whose input was out of a sick worker's reach went to that worker again and again, and [its job had not ended](runs/last-bad-and-sick-nights.md#the-sick-night) after 289 s. It was seen once, and has no script. |
| `stuck-exchange-keeps-its-leases` | If a session's reports never get through and its renewals always do, it [keeps its leases](bugs/deaf-worker-keeps-taking-tasks.md). That was seen only in sessions that had lost their slots, where it is fixed. |
| `queries-fail-under-load` | With no fault, on an overloaded machine or a thin link, some queries go unanswered. |
| `down-partition-holds-others-names` | While a partition is down, nobody can use the names that it had borrowed. |
| `reader-starved-by-writers` | A slow task runs again for as long as others keep replacing its input, or tasks keep adding to its input folder. |
| `hung-mount-outlasts-time-limit` | A task that has written through a mount that hangs outlasts its `timeout_s`. |
| `sqlite-errors-across-mounts` | Crowds of SQLite's users on several mounts met `SQLITE_IOERR_READ` once. 1,155 connections beside a busy writer did not. SQLite reads the header before it locks, and such a read of a 3 MB file got `ESTALE` 4 s after the `open`, though not after 1 s. So a stall there is the likely cause. |
| `program-outlives-its-lease` | Processes can run beside the next attempt if their keeper and worker are killed at once. |
| `gpu-shared-across-containers` | A worker in another container can give out a GPU that a killed worker's program still has. |
| `sound-task-blamed-for-broken-worker` | A sound task uses a retry if the only free worker is broken, and nothing shows that the job works. |
| `sixth-death-fails-a-task` | A task fails once six workers have died under it, though it may be blameless. |
| `wrong-task-waits-for-second-opinion` | A task that exits with 127 waits for as long as all other workers are busy. |
| `run-holds-back-while-slots-idle` | `run` holds back behind tasks that fit few workers, though later lines would fit the idle ones. |
| `large-function-output-reruns-or-fails` | A function that finds the holders full runs again, and fails the second time. |
| `moves-make-paths-too-long` | A move can make a path longer than 4,096 bytes, and no task can then name the file. |
| `growing-jobs-dead-submitter-unnoticed` | A Python job whose program has died stays open, and is never marked. |
| `landlock-hides-new-files` | Without user namespaces, a program that goes into a folder above the credentials [cannot read the files that it makes there](bugs/landlock-job-cannot-read-its-own-files.md). |
| `interrupted-array-stays-pending` | The elements of an interrupted `sbatch` stay pending until `scancel`. |
| `old-snakemake-guesses-memory` | Snakemake before 9.16.3 gives every rule a guessed memory, for which it can be killed. |
| `killed-mount-may-hang-dropping-pages` | A mount that is killed while it drops changed pages may never end. That has not been seen. |
| `half-fixed-waits` | A second outage can keep a worker's spare buffer, and a mended input's reader can wait 15 s behind stranded ones. |
| `large-saves-lose-leases` | While programs saved outputs of 25 MB, workers lost their leases with no fault, in 5 of 9 runs at a load of over 200. So did `e2210dd9`. A release build of `da5e6f05` had no rerun in five runs at loads of 220 to 260, with 48 or 84 such programs on 1 to 8 workers, once on two cores. Its longest write took 1.9 s. The cause is not known. |
| `few-descriptors-fail-programs` | An only worker with 32 slots and a limit of 40 or 90 descriptors fails sound programs for good. One that is short of process ids panics at its first large file, and the task goes elsewhere. |
| `mixed-needs-wait-beside-idle-slots` | On 16 partitions with few, unequal workers, a job of 30 tasks took 28 to 50 s. |
| `thin-links-save-slowly` | On links of 10 Mbit/s, outputs of 150 kB take 1.4 to 2.5 times as long as with `e2210dd9`. A lone `fs put` over 6 Mbit/s once shunned most sound holders. |
| `failing-device-blames-a-function` | A function whose `fsync` gets `EIO` from its scratch disk may be blamed. From reading. |
| `landlock-renews-interpreters` | Under Landlock, each call gets a new interpreter while names come and go in a folder above the credentials. |

## Seen in the last tests of format 13's fixes

All come from reading.

- A store with a lost blob keeps its unclaimed shared bytes until that blob is deleted, since they may contain it.
- Tests that have become narrower: hardly any kernel scenario runs at format 12.

## Seen once by testers, with no script

- `--from` refuses a command that only has the word `coproc`, as `grep -v coproc f`. `srun -h` fails its job. `sbatch -J s3: -o %x//b/x` makes a local folder.
- A scenario of the mount hung beside Python tasks, also in format 13. The cause was not found.
- A function whose interpreter crashes fails instead of running again, though what it had looked at has changed.
- Functions that write one dataset by `to_parquet(partition_cols=...)` can run up to three times.
- An `srun` of several ranks keeps its standard input in `TMPDIR`.
- While a job waits for mail to a partition that is down, `job show` gives no reason. `partition_load.ready` leaves out tasks that wait for another worker.
- A lock on a mount does not follow an empty file that another machine moves to another folder. Once a mount had not ended 55 s after SIGTERM.
- At the SQL prompt, a statement with a bad token fails together with the next if a comment follows it. asyncpg cannot pass a list to `= ANY($1)`.
