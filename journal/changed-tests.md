# A review of the tests that changed with format 12

**Problem.** Between `8255b81f` and `2ebd6b4a`, some tests were changed by the author of the code that they test, and some so that they would pass.
We read every hunk in that range that removes a line from a test, a story, a fault or a check.

| test | what had happened | now |
| --- | --- | --- |
| `room.rs` | It stopped at 700,000 tasks a job, so no store was full | It fills until a store refuses work. [A query's memory](bugs/query-keeps-the-pages-that-its-rows-name.md) is mended |
| `test_full_stores_start_again...` | It waited for a refusal that lasts 3 s, which eviction has ended | The stores evict late, and are killed once all have been full. The refusal is checked on a store that no eviction can help. [The submitter](bugs/submitter-gives-up-on-a-busy-partition.md) is mended |
| `small_tasks_do_not_starve...` | A random draw was removed, so that it passed | [The scheduler](bugs/wide-task-loses-its-claim-in-a-reserve.md) is mended, and the story has two more seeds |
| `rot_other_copies` | It matched files by name, and each store names its shared blobs in its own way. So it harmed none of those | It follows the lists of pieces. It still misses the pieces that are newer than the last checkpoint |
| `a_large_upload_waits...` | It no longer checked that the room comes back, or with which error | It checks both |
| `a_task_that_holds_a_tenth...` | It was dropped, since simulated tasks now reserve. Functions do not, and the rule had no other test | It is a case of the story above, with narrower bounds. An attack checks that such a function runs again and then fails |

The other changes follow a change of design, and are as strict as before: the log's engine, gathering, reader bits, and links in the mount.

Three tests failed although the system did as documented, and were replaced:

- The fault `rot-and-rebuild` failed on seed 2 at a rate of 3,000. It asked `node settle` to succeed while a dead store had the last good copy of some blocks, and `settle` rightly said that volumes were not at rest.
  That one answer is now allowed before the store returns. Afterwards all must settle, and every file is read back.
  That seed then still failed. Four reads were rightly told that the holders were unavailable while the only good copy was dead, and the judge took `OutOfReach` for a wrong answer. It had no other complaint.
  The judge now allows that error only for a read that ends while this fault has the last good copies away. The fault also had to learn `settle`'s new words.
  The seed then passed once, with three faults, on a development build. No read met the error in that run, so only a doctored record tests the allowance.
- `a_statement_that_is_stuck_in_planning...` failed in 2 of 6 copies. Its timeout of 100 ms could pass while the statement asked a store for the time, and so before it was stuck. It now runs in a transaction that has its time and its snapshot already. A bare `begin` was our first try, and failed in 7 of 8: the statement then waits for the snapshot.
- `lookups_by_worker_and_state...` failed in 6 of 6 copies on two cores, and in none of 22 on more. Starved stores lose leaderships, and a transaction then its snapshot. Such a round now begins again. Any other error, and any difference between two answers, still fails it.

## The changes since `e2210dd9`

A model that wrote none of them read every hunk from `e2210dd9` to `f1f8c89d` that removes or changes a line of a test, story, fault or check.
It also read the changes to tests that were added in that range. **It ran nothing**, so each verdict and each remedy comes from reading.

Two other models had already judged the test of an unsafe recovery in `whole_backups.rs`, and the tests that `cc1c27ee` changed. They found them as strict as before.

### Looser

| test | what it now lets pass | what would make it as strict |
| --- | --- | --- |
| `test_a_reader_sees_just_its_own_jobs_files...` in `test_folders.py` | Its four cases used to demand exit code 1. They now wait with `code=None`, so a job that fails for any reason after the read passes | Demand 0. Only the reader of `top/d/sub/b`, when not yet exported, should expect 1 and "a later job has made", since the later job has replaced `top/d/a` |
| `57P02` in `checks/histories/load.py` and `checks/test_sql.py` | The manual allows it only if a store has died under the statement. Both accept it at any time. The loss is small: these queries are in transactions, where the same death gave `40001`, and a store that ends unasked still fails the run | In the histories, record the SQLSTATE, and let the judge demand a fault that overlaps the call. In `test_sql.py`, note when each fault begins and ends, and demand the same |
| `is_unavailable` of the SQL client, and exit code 3 | Both now include `57P02`. So `sql/snapshots.rs` and the checks' `Cluster.rows` repeat such a query, with no change to their text. `lookups_by_worker_and_state...` harms no store at all | In that test, assert `invites_repeat`. In `Cluster.rows`, apply the rule above when the error says "while it worked on the statement" |
| `register`, for the file that the histories' busy process overwrites | A read may give the start of an unfinished `write`, and a refused overwrite may refuse a rival. That file had to be whole or empty. The manual now says so and F1 became "narrowed", but the product is unchanged. The second file keeps the old rule, without the trigger | List the partial save as a known issue, with a script. Make the old demand of both files, with `issue=` for the busy one, so that it shows as expected to fail |
| The simulator's full holder disk | It always lets a block be overwritten. That holds on ext4 and XFS, but not on Btrfs or ZFS, and the manual excludes neither. No seed now has such a write refused | Draw for each holder whether its disk copies on write, and keep the old rule there. Tell `rot_is_mended_on_full_disks` on both kinds. On the second, the file must stay readable, and be mended once there is room |
| The kernel's `lineage` and `function_values` | `Scenario::age` resets the age clocks before each leap. So they would pass if no tick ever aged a record. `AgeClock` has a test, but its two callers have none for that | Add a case that ages to a minute short of the limit, and finds the rows. It then makes 120 leaps of a second with no reset, and finds none. Do so for lineage and for history |
| `a_writer_can_shun_a_minority...` and `a_stripe_turns_into_copies_when_a_second_zone_appears...` | Both rightly follow format 15: a slow holder costs no copy, and one stray holder makes no zone. But a cluster keeps the old rules until `upgrade`, and those have lost their tests | Run the old bodies too, under `Format(14)`: `shun` without `down`, and one holder in the second zone |

Of these, the test in `test_folders.py` and `lookups_by_worker_and_state...` have since been made as strict.
**Applied in `4f19178e`:** the ageing of lineage and history (`ticks_age_lineage_and_history`), and the two tests of placement under format 14. The other three are [open](open-work.md): `57P02` in the checks, `register`, and the full holder disk.

### As strict, or rightly changed

| test | verdict |
| --- | --- |
| The clock's maps have version 2 | It follows the rule that an empty folder believes no wall clock. A new test covers the bootstrap map |
| `dead_stores_are_not_waited_for...` hears four stores, not three | It follows the manual: if most stores are dead, all the living must agree. Three of nine were the bug. The assertion is the same. One silent living store now keeps such a clock unset |
| The simulator's shortage of disk is also one of memory | As strict. Any shortage used to make a store pack, and the disk's still ranks first. No seed has a shortage of disk without packing, as none had before |
| `with_gathering` | Stricter. The first eight seeds are unchanged, and eight are new |
| `a_holder_on_the_writers_machine...` | Stricter. It keeps the old case and bound, and adds an exact one |
| The three tests of an overtaken export | They follow the changelog: the earlier job must fail, with the stated error. The demands on the object are the same. Holding the `rename` forces the same race as the lock did |
| The other cases of `test_folders.py` | Stricter. Both jobs must succeed with all their files |
| `test_lineage_follows_values...`, and the model of lineage | Still exact sets. They gain the links through `None` and through outside objects |
| `browser.py` | As strict. "Slow to answer" shows only while no error does, which is what the empty notice proved. The main page has a ninth panel |
| `forced`, `stranger`, and `snapshot-instant` of a backup | The old checks were wrong. Fewer than three stores cannot be healthy, `/` is a fixed page, and a restored cluster delivers the credits that were on their way. Each new check allows only that |
| `format12_and_later.rs`, `test_upgrade.py`, `test_calls.py`, and a team's ceiling on bytes | Stricter, by further formats and cases. The live upgrade now starts from `e2210dd9`, the last release |
| The reference of limits, the advice for formats 6 and 7, and the list of known issues | They follow their pages, and compare as exactly |
| The rest | Renamed functions, new fields, imports, and a request that was removed |

`compare.py`, which compares with PostgreSQL, does not repeat a query after `57P02`. That is stricter than the others, and may fail when a store is killed.

### Three later changes

Another model read these, and ran nothing.

| change | verdict |
| --- | --- |
| The simulator lets a large write wait `silent_after` longer, if one store is all of the second zone | **Looser.** The old limit of 3 s cannot be met there, since [a block keeps its second zone](bugs/second-zone-is-awaited.md) until the store is called silent. It was narrowed as advised, to the minority climate, several copies and format 15. It still applies when the harmed store is in the main zone |
| The driver's test of a call that expires while it waits for room | Sound. The old one expected the bug that [the simulator found](bugs/leap-of-the-clock-ends-a-patient-call.md) |
| `test_upgrade.py` expects stripes throughout, since `e2210dd9` has them | It had become looser: the old release's stripes satisfied it. It now waits for new ones, before and after `upgrade`. Whether another test still shows that nothing is striped before format 14 was not checked |

### The verdicts "mended"

**"Mended" does not rest on a run of the promise's check.** `checks/PROMISES.md` says so: it means that one script's bug was fixed, and its six runs are of no later fix.
Run F is of `289bf92d`, which is not in this history. Since `e2210dd9`, 22 rows have become "mended":

- B7, F13, U19 and P41 were marked by the authors of their fixes. They have tests, and no history has run since.
- The other 18 were marked in `e98e0d01`. Run F had scenarios for J102, C79 and S34, and J102 and S34 have had further fixes since.
- J112, P22, P39, P42, C80, C84 and C85 name no check.
- C86 names `roll.py`. The journal has no run of that from `ddf19c2d`, and runs E and F had one release on both sides.

Three of them say too much. B7 still fails for a killed sender. Under a wrong clock, a killed writer whose lease held can still add a line to its rerun's output, which U19 should mention.
C78 fails if most stores are dead and the living all have wrong clocks, since a store that starts then follows them.

Q21 is no longer true, since a query that gets `57P02` does not restart. Nor are J54 and P32, after `cc1c27ee`. Their rows do not say so.
The table of verdicts is stale: the rows count 52 broken, 156 mended, 12 narrowed, 118 held and 100 not checked.

## Eight checks that had become weaker before `e2210dd9`

The same model read their commits and today's code, and ran nothing.

**The outage probes name no sender** (`5a5d31d8`, `a7b96f4c`). In the histories the old check was wrong. A named send must follow its sender's earlier steps, whose messages may lie on the partition that is down.
It cannot both keep that order and go ahead. Today's judge excuses just that case, and each partition also has a probe without a sender.
**The trials are looser.** Their pulses use `post`, though stalls are judged only in faults that spare every majority. Run F saw a named send take 11.7 s while direct writes took 1.2 s, and the trials would miss that.
To mend it, give each partition a second pulse in `probes.rs` that calls `send("pulse", "")`, under the same `STALL_LIMIT`. **Applied in `4f19178e`.**

**The upgrade check was reordered** (`6bf98ca7`). The old order was wrong: the runbook of `ddf19c2d` already had the workers before the clients, and the changelog now demands it.
**Today's is looser all the same**, since no check has a new client beside an old worker. That gave "expected a sequence of length 16", which names no cause.
To mend it, have `test_upgrade.py` run one graph with the new package while the workers are old. It must give the right result, or an error that says to upgrade the workers. **Applied in `4f19178e`**, which demands the right result.

**The simulator forces fewer removals** (`9787af5c`). The old check was wrong in one case, which a story now forces. A volume is saved on two stores, and the operator removes one with `accepts_loss`. One copy is then what was asked for.
That the failed seed was this case is only inferred. **Today's operator is looser**, since no sweep forces out a store that has one of two copies.
To mend it, set `accepts_loss = replicas > 1` again. When `may_force_out` is false, note the volumes that name the store. For those, `copies.rs` should demand one copy fewer, and at least one, until they are rebuilt.
The seed was 6, "near `949b1855`, with the patch for stripes but no stripe", as `b513f221` notes. The exact tree was not kept. The nearest is `949b1855` with `journal/spikes/stripes.patch` of `f0fc7de4`, which is of a later base:

    cargo run --profile sim -p tablestack-sim -- --seed 6 --moves --absences

**A rewrite may fail, or leave the file empty** (`b7b1f2df`, `f7f1101b`). The old check was right for the old rule, under which a prompt rewrite won. The manual now says that `>` empties the file at once, and that a save which finds another machine's bytes fails.
Today's model is exact for that rule. `ESTALE` needs a rival that may have landed, and its bytes in the file. The file is empty only between the two steps, or after a rewrite without an answer. Doctored records test each.
It is looser only as the promise is. To be as strict, the mount would have to keep the old bytes until the save. Until then, a known issue's script should show that a refused `>` loses them.

**A planted bug got an easier scenario** (`5664074e`). The old test was wrong, since it passed by luck. About 15 seeds of 480 caught the bug, so 100 seeds miss it about one time in 25.
Today's is stricter. It keeps 100 seeds, and demands that the seed passes without the bug. The sweep of sound code keeps its eight old seeds, and has eight of the new kind.
`replay_command` still prints only `--undone` for those, which replays another scenario. **Mended in `4f19178e`**, by `--whole-logs`.

**The known issues left the test run.** No verdict of theirs could fail a run before either, and `scripts/lint` still checks that lists and scripts pair up. So the same commits pass.
**But nothing runs the scripts**, so one can stop showing its bug unnoticed. To mend it, give the step `known-issues` the `is_optional` of `nothing-skipped`, so that CI runs it.

**Promises were narrowed. That is looser.** J24, J27, J70 and P6 were **BROKEN** at `ddf19c2d`, and their cases still fail. For J24 the journal argues that no fix is possible. The file says that a promise is broken "also where the manual says less".
To mend it, mark those four **BROKEN** again. Bring back `dead-producer-passes-for-whole` and `exec-done-though-signalled-early` from that commit's `checks/known/commands`, and write a script for P6. **The four are marked**, but the scripts are not back.
Of the eleven, B7 has left the list since, and F1 and J62 have joined it. D25 lost its clause on zones, which D26 has.

**Some histories lacked verdicts.** No check was changed. Run F has since judged `quiet`, `forced` and `mild`. With five stores, `mild` failed.
**`mixed` with five stores still has no verdict since it failed**: run E stopped it, and run F left it out. Its hung query is probably the known issue `sql-url-waits-on-a-vanished-store`.
The simulator now runs programs in one story, but in no sweep, and it runs no functions. To get the verdict, repeat the run that failed:

    scripts/check histories --scenarios mixed --stores 5 --seed 141001 --rate 500

## The changes from `58d79661` to `ab653df7`

A model that wrote none of them reviewed every change to an existing test, check, mock or known issue's script. **It ran nothing.**

### Slots, now that a task saves without them

**Promise 4 and "no worker was ever over its slots" are still enforced.** The scheduler's `check_sessions`, the cut's `check_capacity`, the operator's and the trials' query, and the audit's `Overfull` and `ShortSleep` are unchanged.
The rows count a saving task until its report. The task that runs in its place shows as `reserved`, so the query does not see that one.

**The times that `verify` judges are honest for the sleep and the reads.** `Attempt::vacate` stops the stopwatch before the slots go, and only once `sleep_ms` has passed.
But `ended_at` of a `sim` task now comes before it derives, hashes and saves its large outputs. A program makes its bytes inside its slots. So "verified" no longer bounds the tasks that a worker has under way, and a figure should say so.

### Looser

| test | what it lets pass | what would make it as strict |
| --- | --- | --- |
| The simulator's `checks/leases.rs` | It had to change. But it takes the ledger's word that a task has vacated, and any number may. Only two stories and a unit test count them, and no sweep | Give `vacated` the bytes and the time worked. Demand the whole sleep, and one task or bytes within what the process has lately saved |
| `giants.rs` (not listed by its author) | It draws among four kinds of job, not three. The eight seeds tell other stories, and the old kinds get a quarter fewer turns | Run the throng beside the old draw, or sweep 11 seeds |
| The new slow holder's story | Its limit rose from 8 s to 12 s after it took 8.5 s, and one job became three before the holder is named. The deleted script allowed the healthy time plus 8 s, or three times it. Any holder's name passes. It was not run without the fix | Time the reads with that holder dead, and use the script's rule. Assert the name, and a time by which it appears |
| The new blind worker's story | The sound machines may idle for about 5 s, as in the script. But the job took 70 s for 40, and **the cause is not known**. The story now excuses 40 tasks, on a worker of 16 slots, for up to 300 s | Find the cause. Assert that the tasks left at 45 s have all been on the blind worker, and bound the job's end |
| The new scatter story | Its bound was 80% in `339a7a6b`, and became 42% once 53% was measured. That still tells passing from none (29%), but half of the gain may go. Its author did not run it again | Demand 50%, since the story is deterministic, and run format 14 beside it |
| `mail.rs`, `large_jobs.rs`, `blocks_arrive_on_a_page...` | For format 15 they are as strict or stricter. Format 14's budget of an entry, and its blocks' alignment, have lost these tests | Run the old bodies in format 14 too |

The slow holder's two changes and the blind worker's one were made to a fault test after it had failed, which the rules forbid unless the test was wrong. That was not shown.

**The remedies of both stories were applied in `6aa335c8`**, but for the script's rule for the reads. A model that had not written them ran both:

- **The blind worker's story was right.** [The cause](bugs/blind-workers-trials-hold-up-a-job.md) is fixed, and the story bounds the whole job again.
- **The slow holder's reads** have their limit of 8 s again, and take 2 s. What had mended them meanwhile was not traced.
- **Its naming within one job was wrong.** The job fills about one volume for each writer, so each meets the holder once, and leaves it within about a second. A holder that stalls for a second looks the same, and must not be named. The story now allows two jobs, not three, and demands that very name.

### As strict

- `node settle` in `whole_backups.rs`. The old test was wrong: the manual already said that this command waits for the raised numbers. Every assertion stays.
- The walk in `investigating.rs` has one more fault, and the backlog's chains keep their 60% and their eight partitions.
- The driver's mock counts blocks, as it did in effect. The holder's mock disk copies, which is stricter. The simulator's links act only where a story sets a speed.
- The tables that `references.rs` adds own no content. The rest only follows new fields and names.

### The deleted scripts

Each of the 17, and the narrowed `large-imported-object-is-two`, has a test that its journal entry names, and all those tests exist. These parts have none:

- **The real examination of a machine** (`sandbox/src/examination.rs`). The tests for a hung disk, a failing disk, a cancellation and a lack of process ids replace it with a mock, or match a phrase. All would pass if it always answered `Ok`. Bring back those four scripts as checks that must pass. **Applied in `1fdc04fd`:** `programs/sick_machines.rs` has them, and the next two too. The cancellation there has no `--timeout 5`, and may take 120 s.
- `hung-scratch-keeps-its-tasks-for-ever`: the story has no sound worker, so it never shows that the job ends.
- `cancel-hangs-beside-a-hung-disk`: the script wanted `job cancel --timeout 5` to return or give up. The story allows the library 20 s.
- `sound-readers-wait-for-a-slow-holder` with `CROWD=1`: a sharer is tested when cut off, but not when slow.
- `failure-or-retry-of-millions-reruns-other-jobs`: no test has a heartbeat pass a large `job retry`.
- `crowd-of-readers-swells-a-holder`: the tests show that readers share a block, but none measures a holder's memory. Readers of different blocks are bounded only for each connection.

`checks/known/limits/rig.py` is left without a script.

Of these remedies, the giants now have 11 seeds, and the unused rig is deleted. The scatter's bound stays at 42%, since the merged code reaches 49. Those for `leases.rs` and for format 14's old bodies, and the last three missing tests, are not applied.

## The changes from `ae769f58` to `963b5dfb`

A model that wrote none of them read every hunk that removes or changes a line of a test, story, fault, check or known issue's script, and the later changes to tests that are new in that range. **It ran nothing.**
Drafts that were never committed are known only from their authors' words.

### What has become looser

| test | what it lets pass | what would make it as strict |
| --- | --- | --- |
| The spawning job in `growing.rs` | The job that had to fail must now be done, and only one that is three times as large fails. That follows [a fix](bugs/one-full-disk-fails-a-spawning-job.md). But the disk that is left never shrinks in this test, so it misses a runaway that fills the disk before it has grown by 32 MiB. Another model saw that on real stores with 106 and 176 MiB above the reserve, where `ae769f58` failed the job in time. The last case even demands that a job goes on growing if nothing is left | Take the job's own bytes off `disk_left`, from several small starts, and demand that it fails before that is 0 |
| The three tests of ceilings that moved to `ceilings.rs` | Their text is unchanged, but format 15 has new allowances. Those of format 14, in `allowances14.rs`, rule until `upgrade` and have lost these tests | Run the three under `Format(14)` too |
| `a_file_that_a_task_has_just_read...` (new) | Its first form had a blind worker and a sound one. It now has one worker with two slots, so no worker is blind. The bug took two | Tell the blind worker's story with two such workers, under the same kind of bound |
| `a_slow_machine_rests_only_once...` (new) | It was changed twice after it failed. The later start of the other job is sound if, as its author's trace says, the first rest was for that job's tasks. But it now counts only rests, so lost time and reruns pass | Also bound the special job by its time alone on that link plus one rest, and its reruns by the four slots |
| `a_reader_fails_on_what_has_followed...` (new) | It follows the error's new words, but no longer demands the path in them | Demand each reader's path too |
| `a_program_whose_device_hangs...` (new) | It is ignored, since a hung device can stall any process. So no test that CI runs would miss the examination's `O_DIRECT` | Run it as a step by itself, after all others |

### What is as strict

| test | verdict |
| --- | --- |
| The slow holder's story | Stricter than at `ae769f58`: 8 s for 12, two jobs for three, and the exact name. One job would be wrong: a writer meets the holder once in it, and the new stories forbid a verdict on a stall of 2 s. The cost is that a lone job names no slow holder |
| The blind worker's story | Stricter. All 2,240 tasks must end within 45 s, where 2,200 had to |
| The hypervisor's test in `starvation.rs` | Rightly replaced. A steal of 50% still starves nobody, and 70% still gives 450. The old demand of no crowding at 50% was [the bug](bugs/leaders-change-with-no-fault.md) |
| The rests in `ledger/tests.rs` | As strict. A resting worker now has a stay, which is checked each second to lend nothing. The lengths and the one slot are the same. The test of what is abandoned uses `YOUNG`, and so follows its rise from 5 s to 10 s unasked |
| `a_ceiling_above_a_teams_share...` (new) | It got 60 ticks of warm-up when its new case with memory failed by 14%. Making up for a late start is right, but the plain case had passed without them and should not have them. It passes on the old code too, so [its bug](bugs/unreached-ceiling-halves-a-teams-share.md) has no test that fails without the fix |
| The withdrawals on a full store (new) | The first form demanded [a bug](bugs/unsent-future-blocks-a-cancel.md). The second still has a bound |
| The lease beside a crowd (new) | It went with the change that it tested, which was undone |
| `bench/bad-night` | A job with failed tasks no longer ends the run, but `verify` still fails it. Only the sick night leaves out the stalls and the sick workers' reruns. The bad night's nodes now have their own hosts and links, and `status` is asked every 3 s, so its figures are of a slightly different load |
| The two renamed scripts of known issues | Each shows what is left of its bug. The fixed cases have tests: a partition that is down keeps only its part, and an earlier task is hidden. Under `--run-as` the latter is still open, and no script shows that |
| The deleted scripts | Each has a test, with two gaps beside the ceiling's. None measures a store's memory under all-to-all mail, which passed the manual's quarter in two runs of five. None runs other jobs beside an endless spawn |
| The changes of `4f19178e` | Stricter, as advised above |
| The rest | New fields and names, further cases, a second gate in `hold_renames.c`, and `takeovers`, which owns no content |

### New tests that may fail by chance or hang

- `a_task_that_needs_no_scratch_disk...` in `panics.rs` has two loops without a deadline, so a failure there is a hang.
- `a_program_that_fails_of_a_cleaning...` in `realms.rs` sends `SIGSTOP` and does not wait for it, as `Background::pause` does. A worker that still runs can make a folder anew while the test removes it.
- The trials' named pulses are held to 8 s. Run F saw such a send take 11.7 s on an overloaded machine. That would be the product's fault.
- `test_a_spawned_function_has_the_imported_object...` and `test_a_functions_tool_finds...` need two tasks to get the same interpreter.

## Two tests that failed by chance at `963b5dfb`

| test | why it was wrong | now |
| --- | --- | --- |
| `a_checkpoint_brings_the_pieces_that_its_receiver_has_damaged` | It put six files past a paused follower, and waited for a checkpoint. The leader's window of 16 MiB carries four, and the log is dropped up to two files late. So the follower could catch up by the log, as it did. That is from the code and the logs | It puts five files for the window, more for a kept log that earlier transfers have doubled, and then outruns the log. The assertions are the same |
| `a_teams_large_tree_is_counted_in_little_memory_and_lifts_no_ceiling` | Its query could run beside the store's own count of that tree, and both share 24 MiB. Alone the query passed 15 times of 15, and in pairs 16 of 20 | It sets the ceiling after its query. It waits for the event, whose query runs beside a count that exhausts the memory, and also demands its team |

Another model read both, and found the old tests wrong and the new ones as strict. The files for the doubled log are its remedy.
