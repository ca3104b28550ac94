# How the leads about losses and wrong answers ended

Models that read the code listed these as [open leads](open-leads.md). Each has ended as a fix, as a loud error, or as a try that showed nothing.
A lead could also be closed because it lies outside [what the promises assume](../docs/guarantees.md#what-all-promises-assume), because nothing had been confirmed or declared, or because a local disk, a shell or a process pool does the same.

## Stores and clocks

| lead | what might have happened | how it ended |
| --- | --- | --- |
| `old-copy-ends-the-wait` | Most replicas come back empty, and one that starts on an old copy loses the newer writes | Outside the assumptions: most of a partition's disks are empty or old |
| `reset-stores-begin-empty` | First-start images of all stores begin an empty cluster | Outside the assumptions, which name it |
| `log-end-damage-passes-for-torn-tail` | After a crash, damage to a log's last batch passes for a torn write | Outside the assumptions: a loss takes damage to the only replica, or to a majority |
| `clients-outlive-a-folder-restore` | Clients remember a history that a return to copied folders has undone | Outside the assumptions: all disks are old. The runbook stops the clients first |
| `mixed-restore-serves-without-partition-0` | Partitions serve what they have after only some folders went back | Outside the assumptions: an old answer takes a majority of old disks |
| `wrong-row-served-until-audited` | A row that bad memory has changed is served | Outside the assumptions, which name it |
| `repair-misses-format-11-moves` | The repair after an unsafe recovery frees directories that format 11 had moved into each other | Outside the assumptions: the majority is lost, and the recovery must also undo writes from before the upgrade from format 11 |
| `removal-procedure-drops-last-copy` | The procedure beneath `node remove` does not guard a small file's last copy | Outside the assumptions: every replica's copy must be damaged. No command or library calls the procedure without the guard |
| `procedures-depend-on-the-process` | The path cache makes replicas differ | Tried, and it did not happen. `shuffled_copies` runs every entry on a second database that forgets its cache each time, and compares their rows. All 96 seeds agreed. The fuzzer's twins check the same across checkpoints |
| `clock-lead-over-a-day-stays` | Clocks that were once far ahead leave the cluster's times in the future | It took only two stores, which is [fixed](bugs/two-wrong-clocks-move-the-cluster.md). It now takes a majority. The guarantees did not say that times assume a right majority, and now do |
| `task-times-off-after-clock-step` | A worker's clock that is set back shortens a task's recorded length | Tried, and it did not happen. A worker's wall clock was set back by 0.5 s, 1 s and an hour during programs of 2 s, and each was recorded as 2.06 s. A length is a span of the cluster's clock. It is short if a worker had its time from a store that died before telling the others. Adding the difference would make a slot's tasks overlap |
| `set-back-clock-overlaps-tasks` | Tasks' recorded times overlap or shrink when a worker's clock is set back | They shrank. [Fixed](bugs/wrong-clock-mistimes-tasks.md#waiting-in-place-of-guessing) for leads of up to 10 s |
| `rescued-directory-is-open` | A team's directory that an unsafe recovery rescues is open to all | Such a name was open. [Fixed](team-directories.md#three-later-leads) |
| `closed-team-shows-more-than-listed` | Others see a team's task ids, and keep their locks | The ids showed, which is [fixed](team-directories.md#three-later-leads). A local disk keeps the lock too |

## Who may get in

A model tried each on a local cluster, through the commands.

| lead | what might have happened | how it ended |
| --- | --- | --- |
| `revoked-store-fools-clients` | A revoked store's file poses as a store | It did, at the stopped cluster's address: a file from before the revocation listed its root, and a later one refused it. [The manual](../docs/security.md#threats) says so, and says to issue new files |
| `cut-off-store-admits-revoked-credential` | A store that is cut off lets a revoked credential in | It did, and she could change nothing: `roles::revoking::a_revoked_admin_cannot_make_a_store_a_cluster_of_its_own`. `revoke` names such stores, as the manual says |
| `machine-rollback-undoes-revocation` | Older images of whole machines undo a revocation | It did, with the only store's folder and list put back. `status` in the cluster's folder named the credential, and `revoke` shut it out again. Outside the assumptions: all disks are old |
| `old-linux-lets-programs-signal` | A program signals the stores | With Landlock denied to the worker, a program's `kill -0` reached a store of the same user. The manual says to use `--run-as` for programs that you do not trust, and now names this case |
| `sql-url-shows-password` | The URL's password shows among the processes | It did. The manual says so, and `sql --psql` shows none |
| `unread-answers-exhaust-a-store` | Unread answers exhaust a store's memory | Twenty readers with a worker's file, stopped in a file of 100 MB, took the store from 149 to 152 MB. No hostile client was tried. The manual says that such a file can do this |
| `trickler-starves-shared-credential` | Slow uploads hold up others with that credential | Beside 16 uploads through links of 32 kB/s, one of 32 MB took 0.5 s, and 0.4 s alone. Frames of over 4 MiB were not tried. The manual says that people who share a credential share its bounds |
| `old-jobs-have-weak-owners` | A job of format 11 is `last` for everybody with its credential | It was, under another `USER`, and not for another credential. That gives no right which the credential lacked. The manual now says so |
| `slurm-variables-stay-on-stores` | A failed Slurm job's script and variables can be read | Neither an observer nor another submitter found them in 38 views and tables of jobs, tasks and events. They stay for a retry, and [the manual](../docs/slurm.md#cleaning-up) says how to free them |
| `teams-tasks-show-in-three-cases` | A program reads a team's running tasks | With two scratch folders it did, and [the manual](../docs/teams.md#a-teams-directory) demands one. It also lists what Landlock leaves, which was not tried. The third case is [a known issue](bugs/open/program-from-before-any-directory-reads-teams.md) |

## Tasks and `--reuse`

| lead | what might have happened | how it ended |
| --- | --- | --- |
| `reuse-shows-a-function-old-outputs` | A function sees a dropped task's output | [An error](remnants.md) |
| `touched-output-is-merged` | `touch` makes a dropped task's output a user's file, which is then merged | It does: the job that failed on the remnant was done after a `touch` of just that file. The manual calls that an edit, and a pattern in `make` takes the file too. A `touch` of the whole folder failed the job, since no task replaces a user's file |
| `root-as-input-is-not-serial` | A listing of `/` is not checked in the commit | An error if the task changes files. Otherwise the task is serial at its listing |
| `plain-job-misses-a-second-replacement` | A job reads a later job's file after two replacements | Fixed, for programs' replacements |
| `named-job-repeats-old-success` | A done job's name exits with 0 after an input has changed | Fixed for declared inputs. An undeclared one goes unnoticed as in `make`: `chains::an_undeclared_input_goes_unnoticed_as_it_does_in_make` |
| `reuse-keeps-stale-results` | `--reuse` misses a changed library | Nothing was declared. The same test shows it beside `make` |
| `background-writer-fails-unseen` | A background writer that its shell has reaped fails unseen | A shell does the same: `programs::like_a_shell` |
| `unanswered-send-arrives-late` | A send without an answer arrives after later ones | Fixed for one client. Between clients, nothing had been confirmed |
| `partial-rerun-vouches-for-inputs` | After several tasks ran again without `--reuse`, their inputs count as another job's | Reproduced. Now [an error that names `--given`](bugs/reuse-trusts-a-task-that-ran-alone.md) for every program that runs. If only `sim` tasks or undeclared waits are put before the piece, its unchanged programs are reused and keep their results, as in `make`: `chains::an_unchanged_program_stays_up_to_date_without_its_inputs_writer_as_in_make` |
| `deletion-hides-a-replacement` | A running job reads a file that a later job has deleted and written anew | Reproduced, and not changed. The deletion was asked for, and `make` reads the new file too: `chains::a_file_that_is_deleted_and_written_anew_is_read_by_a_running_job_as_by_make` |

## Python

| lead | what might have happened | how it ended |
| --- | --- | --- |
| `killed-python-drops-unflushed-tasks` | A killed program drops the tasks that it had not flushed | Nothing had been confirmed |
| `module-state-passes-between-tasks` | A module keeps its globals between tasks | A process pool does the same: `test_a_module_has_the_state_that_it_has_in_a_process_pool` |
| `spawned-task-is-said-not-to-exist` | A task that was just spawned is "not found" | Fixed, except for an observer, or on a cluster of format 12. There it is an error, and a later lookup finds the task |
| `unseen-wait-makes-a-first-task` | A task that Python submits after a wait for a file, for mail or in another program reads a dropped writer's file | It did. Now a loud error: [no task of a Python job is a first task](bugs/reuse-takes-a-waited-for-task-for-a-first.md), so the reader fails and names the file and `given` |
| `function-finds-its-own-old-output` | Under `reuse=True`, `exists()` shows a function its own old output | A function that skipped its work for that reason was done with the stale output. [It now fails](bugs/function-lists-its-own-old-output.md). One that asks and writes anyway is told that the output exists, as in a process pool |
| `finalizer-writes-after-a-programs-last-save` | At a program's end, a finalizer finds its `GzipFile` closed, and the exit code is 0 | It happened. A first fix made it an error, but a tester's finalizer that checked `closed` still lost its bytes. Now [such a finalizer runs before the save](open-output.md#owners-at-any-distance): `test_finalizers.py` |

## Files, the mount and SQL

| lead | what might have happened | how it ended |
| --- | --- | --- |
| `killed-command-takes-effect-later` | The call of a killed command takes effect after later work | It does: over a link of 800 bit/s, a killed `fs put` replaced a later one's file in 2 of 4 tries. The call was on the wire, where no store can learn that its sender has died. It had got no answer, so the history is still linearizable, and [its deadline](calls-have-deadlines.md) bounds it. The guarantees now say so of every call, and not only of sends |
| `refused-redirect-leaves-an-empty-file` | `>` empties a file on a mount, and the save is then refused | Tried beyond a team's `--bytes`. The shell's `printf` exited with 0 and the file was empty, but `close` had failed, the script's next change got `EIO`, and the bytes lay in `--scratch`. So nothing had been confirmed. A full local disk empties the file too, and NFS also reports at `close` |
| `get-skips-an-edited-object` | `fs get` to a bucket skips an object that was edited to the same size, with its metadata kept | It does, and so did `s5cmd sync` beside it on MinIO. An ETag cannot be known before the upload that would have to record it, so only reading the object back could tell. The manual now says what is compared |
| `async-append-is-torn-by-emptying` | `: > log` tears a slow `write` | [Fixed](mount-truncations-and-appends.md) |
| `mount-old-version-after-writers-exit` | Another machine opens the old version after the writer has exited in an outage | Nothing had been confirmed: `close` had failed, or nobody had waited for it |
| `listing-is-no-snapshot` | A listing misses a file that is renamed meanwhile | A local disk does the same: `a_listing_during_renames_has_the_names_that_stay_as_on_a_local_disk` |
| `put-saves-a-half-changed-file` | `fs put` saves a change whose writer has paused | `cp` does the same: `like_local_tools` |
| `outrun-file-keeps-its-old-time` | `make` on another machine misses a change whose writer has saved another file first | [Fixed](bugs/outrun-file-keeps-its-old-time.md) |
| `busy-logs-reader-is-told-it-was-replaced` | A reader of a log that only grows gets `ESTALE`, or a short read | It did, when unsaved appends or a neighbour's lock kept the file on a freed version. [Fixed](mount-readers-of-busy-logs.md#a-freed-version): those bytes are read from the version that extends it |
| `sendfile-misses-the-newest-append` | `sendfile` on a fresh descriptor ends before a confirmed append | It did, when Linux ignored the size in a lookup's answer. [Fixed](mount-readers-of-busy-logs.md#the-size-at-an-open): the `open` announces the size |
| `pages-after-anothers-truncation` | `O_RDWR` and `sendfile` readers get NUL bytes from a log that two machines empty and append to | It did, in 294 of 26,969 reads. Now [a loud error](mount-readers-of-busy-logs.md#zeros), `ESTALE`, and none of 134,836 reads had NUL bytes. A tester then showed zeros under locks, which is [fixed](mount-readers-of-busy-logs.md#a-size-that-linux-must-take) too |
| `sql-shapes-that-no-test-makes` | Rare shapes of query differ from PostgreSQL | Tried. 114 more shapes on five pairs of tables gave 345 equal answers, 7 errors in both, 218 refusals and no difference |
| `sql-empty-catalog-hides-errors` | A misspelt column of an empty catalog table is no error | An error. A bare name in a query that also reads a catalog with rows is still not checked, and gets the answer that the right name would |
