# Bugs found by faults

One line each: what went wrong, what found it, and the test that keeps it away. [The simulator](../docs/simulator.md) runs whole clusters in one thread;
the fault harness, `scripts/faults`, runs real processes; *reading* and *review* mean that somebody saw it in the code.

| what went wrong | found by | test |
| --- | --- | --- |
| A follower never caught up. Raft believed a late refusal and went back before what the follower had since acknowledged; the answers said nothing new, so the leader sent the same entries for ever. | the simulator: progress, in 2 of about 2,000 seeds, with delayed frames and small appends | `replica`: `late_refusals_do_not_send_the_leader_back_for_ever` |
| Requests for names that arrived after their directory was purged began a count of visits, and could even spread it; nothing removed either. The count's row now lives exactly as long as its directory. | the simulator: leaks (the count), and reading on from there (the spread) | `kernel`: `late_requests_leave_nothing_behind` |
| A message was saved twice. One copy of a repeated frame took effect, the cluster's clock jumped, the other copy was refused as `Forgotten`, and the client began again under a new id. TLS would not have repeated the frame. | the simulator: mail, in 2 of some thousands of seeds | `replica`: `a_frame_that_was_refused_is_not_acted_on_when_it_comes_again` |
| Reading a file that had just been deleted, during an outage, failed with a store's raw "does not have those bytes", which reads as damage. It now reports the outage. | the simulator: files, in 1 of some thousands of seeds | `sim`: `a_read_that_cannot_tell_why_its_bytes_are_gone_blames_the_outage` |
| A store could not start, because another local cluster had drawn the same free port. `up` now claims its ports for as long as its folder exists. | tests on real processes, side by side | `cli`: `clusters_whose_stores_are_not_running_still_get_different_ports` |
| A transaction waited for ever, and all that needed its names waited behind it. It had missed a name in a spread directory that was deleted in the same entry; the name's home became this partition, so no loan came to wake it. `Kernel::check` now looks for such claims. | the simulator: progress, in 1 of some thousands of seeds | `kernel`: `a_transaction_wakes_when_its_spread_directory_is_deleted_under_it` |
| After many workers had died, hundreds of innocent tasks were suspects. All went to the same worker, whose process runs one at a time, while the other processes stayed idle. They now take turns with all workers. | the simulator: progress, in a heavy seed | `sim`: `suspects_do_not_all_queue_for_one_process` |
| Three kinds of damage to a log made its engine abort or fail at every start, so the store could never catch up. | fuzzing recovery | `store`: `damage_that_the_engine_would_stumble_over_is_set_aside`, `a_log_with_a_hole_is_set_aside` |
| Leases expired when all workers' connections broke at once, because each worker then shook hands with every replica. | breaking connections during a night | `bench/reconnect` |
| With thousands of calls under way on one connection, some took five seconds. A call got its id before its place in the queue, others overtook it, and the store ignored it as a possible repeat. | `bench/peers`: a call for each message | `client`: `a_request_that_is_overtaken_while_it_waits_for_room_has_the_higher_id` |
| A client with an old map asked a store that had dropped its replica and was catching up on it again, and took its "no bytes" for damage. Only a voter says so now, and the client believes it only after asking a confirmed leader. | the simulator with `--moves`: mail, in 4 of 600 seeds | only sweeps with `--moves` |
| A checkpoint that arrived late, and was ignored, had put freed bytes back on the tape, where they stayed until the next periodic checkpoint. One now follows at once. | the simulator with `--moves`: leaks, in 1 of 4,000 seeds | `replica`: `a_late_checkpoint_leaves_no_freed_bytes_on_the_tape` |
| A leader whose disk was stuck could invite a new voter of a generation that had not settled. Rolled back, and cleared by the old voters, it could then vote again in that term: two leaders, and a lost write. It now steps down and invites nobody. | review | `replica`: `a_leader_whose_disk_is_stuck_invites_no_voter_of_an_unsettled_generation` |
| Acknowledged data was lost in a power cut. Stores that had been restored from an unsynced copy trusted what they read of it, rejoined and acknowledged writes; the cut then took their folders' identity. A store now syncs its whole folder before it reads any of it. | the fault harness: seed 1011 | `scripts/faults --volumes --seed 1011 --trials 1` |
| A read of a file that had only been moved failed with "the file has changed". An outage had failed the fetch, and the client asked the old path why. Only bytes that no replica has are now explained that way. | the fault harness: seed 3001 | `sim`: `a_read_that_meets_an_outage_does_not_take_a_moved_file_for_a_changed_one` |
| Acknowledged files were lost after real power cuts of all stores. The log engine never synced the header of an empty file, wrote an older kind of header in its place, and our own check for damage then took the records after it for a changed header. Every replica set a healthy log aside. The check now knows both kinds, and the engine's files are synced once it has opened them. | power cuts on separate machines: 50 of 10,634 files | `store`: `a_log_is_healthy_after_a_power_cut_has_dropped_the_header_of_an_empty_file` |
| Forty outages of the whole cluster in a row failed sound tasks, as if they had killed their workers. A worker that is lost together with its partition's leader no longer counts against a task. | the fault harness | `scripts/faults --volumes --only power-cut,kill-everything --seed 5001 --trials 7` |
| A garbled report ended a `collect` task at an early step, and its unread mail stayed behind for ever. A result now consumes all of a task's mail. | the simulator's mutants, in 3 of 68,000 seeds | `kernel`: `a_task_that_is_ended_at_an_early_step_leaves_no_mail_behind` |
| When a majority of a partition's replicas had lost their logs or checkpoints, they cleared each other and went on from what was left, and `status` was content. A replica now remembers its loss until it has caught up, and a majority of those wait to be forced. | reading, after the power cuts above | `replica`: `a_majority_that_has_lost_its_logs_waits_until_the_loss_is_accepted`; `cli`: `when_every_log_is_damaged_the_cluster_says_so_and_waits_to_be_forced` |
| Former voters with empty disks could revive their generation, with one that had missed the move. The same rule stops them. | review | `replica`: `former_voters_with_empty_disks_do_not_revive_their_generation` |
| `node remove` hung, and nothing said why. The harness had killed a store for good 0.2 s after restarting another, which harms two replicas of three, so [the wait was right](rejoining.md). `status` now names the store that is awaited, and the harness demands that, and recovery once it is back. | the fault harness: seed 1021 | `cli`: `a_restart_beside_a_store_that_is_gone_for_good_is_explained_and_can_be_forced` |
| Once outages were excused, a task that took down its machine, with its partition's leader on it, ran again for ever. The two cannot be told apart, so an outage now counts as a tenth of a lost worker. | reading | `kernel`: `an_outage_counts_against_a_task_far_less_than_a_dead_worker_but_it_counts` |
| Two leaders that each had their majority, and were cut off from each other, passed no parcels for as long as the cut lasted. A stream now [goes by way of a third store](partial-cuts.md). | reading | `replica`: `a_stream_goes_round_a_cut_between_two_leaders_and_returns_to_the_direct_way`, `a_stream_finds_a_way_though_no_replica_of_its_receiver_is_in_reach` |
| The harness passed a trial in which a store had set a healthy log aside, since the other replicas made that good. It now reads the stores' logs, and knows which disks it has damaged. | reading the logs of seed 1006 | `faults`: `only_damage_to_the_present_folder_excuses_setting_it_aside` |
| A field was added to checkpoints under the same format version, so an earlier build's folder would have been misread instead of refused. | reading | `replica`: `the_format_changes_only_with_its_version` |
| After a forcing, a replica seemed to lack bytes. It was catching up, and had rightly been sent zeros for a file that later entries delete. The check allows for that, but had forgotten at the forcing what was released. Nothing was lost. | the simulator with `--forcing`: 1 of 1,600 seeds | `sim`: `the_check_of_tapes_remembers_what_was_released_before_a_forcing` |
| Dead bytes stayed on an idle partition's tape until the periodic checkpoint: those of an entry that the next leader overwrote, and those of a slow write that a received checkpoint overtook. Only applied work had made a checkpoint due. Now a write to the tape, a new term and a restart do too. | the simulator: leaks, in 2 of 100,000 seeds | `replica`: `the_bytes_of_an_entry_that_was_overwritten_do_not_stay_on_the_tape`, and the two after it |
| An upload waited 5 s for a store that had lost power, restarted and been elected again. Nothing was sent on its connection, so nothing reset it. An overdue call that is costly to repeat now probes its own connection. | the simulator: progress, in 2 of 100,000 seeds | `sim`: `an_upload_soon_learns_that_its_store_has_lost_it_and_leads_again` |
| A new call waited 3 s on a connection whose retransmissions had backed off during an outage that was over. A connection that has owed a status for 2 s gets no new requests. | the simulator with `--moves`: 1 of 3,200 seeds | `sim`: `a_new_request_avoids_a_connection_that_has_long_been_deaf` |
| A waiting read guessed a dead store for the leader, and gave it the whole second for which a leader may hold a read. | the simulator with `--moves`: 1 of 3,200 seeds | `sim`: `a_read_that_is_turned_to_a_dead_store_does_not_wait_there_as_if_it_were_held` |
| One wide task drew every partly busy worker to its partition, and their free slots idled while narrow tasks waited elsewhere. It needs one worker; the others are now sent on. In the other eight seeds that were traced, each idle worker was rightly kept for a wide task. | the simulator: idleness, once it looked at partly busy workers | `sim`: `a_wide_task_keeps_only_one_worker_from_the_other_partitions` |
| A partition was left with an empty voter, and could hang. A store that lagged in its maps was given back a replica that it had yet to drop; the old one seemed a learner that had caught up, was made a voter, and was then dropped. | the simulator with `--moves`: seeds 100064 and 100229, once replicas knew that they were incomplete | `replica`: `a_store_is_not_made_a_voter_for_a_replica_that_it_has_yet_to_drop`; `protocol`: `a_report_on_a_move_that_was_given_up_does_not_advance_the_next` |
| On an overloaded machine, tasks ran twice with no fault. Workers gave their tasks back when the stores stalled for 4.7 s, though no lease had ended. They now [hold them still](holding-tasks.md), unless they are programs. | runs at load averages of 100 to 250, then the simulator with `--overload`: 86 of 200 seeds | `sim`: `stores_that_stall_for_longer_than_a_lease_have_no_task_run_twice` |
| Tasks ran again in a rolling restart while all disks were slow, because one election took three terms. A candidate's wait began before its own disk had let its request out, and left no time for the voter's. It now begins afterwards, and is longer by twice that write. | the fault harness: seed 1008, on a busy disk | `replica`: `an_election_among_slow_disks_is_not_begun_again_before_it_can_end` |
| The processes that run SQL inherited their store's logs, open for writing, and would have kept the disk of deleted ones. They now close them first. | the fault harness: seed 5006 could not unmount a dead store's volume | `cli`: `a_runner_holds_no_file_of_its_store` |
| After a `close` had failed with `ESTALE`, the same mount went on showing the refused draft, and not the version that had been saved, until Linux released the file. Such a draft no longer stands for its name. | the fault harness with `--real-work`: seed 7001 | `cli`: the mount's `two_writers` |
| A write in place to a file that was empty replaced another machine's saved version without a word: the mount took an empty file for one that the writer had emptied. | the fault harness with `--real-work`: seed 7004 | `cli`: the mount's `two_writers` |
| A fetch waited 1.8 s for the one replica that was left of its old map, and was dead, though it had since learned of the others. | the simulator with `--moves`: seed 500649 | `sim`: `a_fetch_does_not_wait_for_the_dead_store_of_an_old_map_once_it_knows_others` |
| A forced partition asked again for a name whose earlier loan was still on its way. The home took the return of the old loan for that of the new one, so both could write the name. It now asks only after the recount. | reading | `kernel`: `a_name_is_in_one_place_though_its_loan_crossed_with_a_forcing` |
| A file that was lent ahead to a partition that was down could not be changed until that came back. Nothing is lent ahead along a stalled stream now. | reading | `kernel`: `a_file_is_not_lent_ahead_to_a_partition_that_could_not_give_it_back` |
| When a store came back with its clock an hour ahead, calls that were 3 s old failed as too old to be repeated. Answers were aged by the cluster's clock, and are now aged by ticks. | the fault harness with `--real-work`: seed 7106 | `kernel`: `an_answer_is_kept_for_five_minutes_of_ticks_however_the_clock_leaps` |
| A sound program failed with "cannot hide the worker's credentials", while credentials were being issued beside the worker's: a file vanished between the look at it and its cover. With one made and deleted in a loop, 9 programs of 3,000 failed so. The keeper now covers nothing there, and gives way to another if the name is taken. | the fault harness with `--real-work`: once in about 12,000 programs | `cli`: `a_credential_that_comes_and_goes_beside_the_workers_fails_no_program` |
| A new keeper that found a credential without a cover went back to the pool. It tells of that only once, so the next program could have read the file. | reading | none of its own: the window is between two requests |
| Where mounts are private, as in a container, a program did not see a folder that was mounted after its keeper had started. A keeper now gives way when its worker's mounts change. | by hand | `cli`: `a_program_sees_a_mount_that_is_newer_than_its_keeper` |
| Damage in the middle of a log's newest file was taken for a torn tail. When all three stores had it, they went on without acknowledged writes. Each batch now has a serial number, and one that lies beyond the cut gives the damage away. | a checker, by hand, on real processes | `store`: `damage_that_looks_like_a_torn_tail_is_given_away_by_what_follows_it` |
| Damage to a log's first record was taken for an empty log, which a lone store then wrote over; and a log with damage further in was cut before it was set aside. Both are now reported, and the file is kept as it was found. | a checker, by hand | the same |
| A store that died between the engine's cut of a damaged log and our note of it lost the rest of the file, and then saw only a short log. The cut is now [refused](damage.md). | reading | `store`: `damage_that_looks_like_a_torn_tail_is_given_away_by_what_follows_it` |
| A log whose damage showed only when one partition's entries were read was dropped for that partition, and not kept. | reading | `store`: `a_log_whose_damage_shows_only_in_one_partitions_entries_is_kept_too` |
| A log could go back in time. The engine gives a file that has lost its header one of an older kind, whose checksums leave out the file's number. If that file was reused, and the store died before its new header was written, its old records were recovered as the newest. Such a file is now deleted. | reading | `store`: `a_crash_before_a_spare_has_its_new_header_brings_back_no_old_record` |
| A store whose map was damaged went by the founding one, and so deleted the replicas that had moved to it, even only copies. It now refuses to start if they are. | reading | `cli`: `a_store_with_only_copies_does_not_start_without_its_map` |
| A follower that a patch did not fit ran the entries on its own tables, and could lead with those. It now [takes the leader's](divergence.md). | reading | `replica`: the stories in `divergence.rs` |
| The moves of a leader that was cut off from the map's leader waited for the cut to heal. The map's followers now pass its reports on. | reading | `replica`: `a_move_ends_though_its_leader_is_cut_off_from_the_maps` |
| A store that was started on a folder of another format, with `--join`, first added itself to the cluster, and only then refused the folder. | reading | `cli`: `a_folder_of_another_format_is_refused_and_left_as_it_is` |
| With `TABLESTACK_CLUSTER` set, `down` stopped the default cluster instead, and `up` founded one. Both now go by the access file. | following the runbook as a new user | `cli`: `up_and_down_go_by_the_access_file_and_never_by_another_cluster` |
| `up` started removed stores again, and could link to the dashboard of one. | the same | `cli`: `up_counts_the_stores_that_there_are_and_leaves_a_removed_one_alone` |
| `status` and the dashboard were content while all new work was refused, and while a forcing had left one copy of everything. | the same | `cli`: `status_and_the_tables_show_a_full_store`, and the one after it |
| A scalar subquery of several rows multiplied the rows of its query, with no error. [Subqueries now run first.](sql-subqueries.md) | reading DataFusion's warning on an option that we had set | `cli`: `a_scalar_subquery_is_null_without_a_row_and_an_error_with_several` |
| `extract(epoch from finished_at - started_at)` dropped the fraction of a second, `SIMILAR TO` was read as a regular expression, and `EXPLAIN (ANALYZE)` did not analyze. The first is mended, and the others are refused. | psql, by hand | `cli`: `what_would_differ_from_postgresql_is_mended_or_refused` |
| Of two workers with one name, a lookup of `tasks` by that name found only the first's. | reading | `sql`: `a_lookup_by_worker_reads_only_the_tasks_that_it_was_given` |
| Had its workers had no connection, `bench/reconnect` would have run `ss -K` without a filter, which closes every connection of the machine. | reading | none |
| With `--catch-up-rate=0`, a follower that was fed from the log never gained on it. It now gets at least one read a second. | reading | `replica`: `a_follower_catches_up_even_at_a_rate_of_nothing` |
| An heir had dropped the log that a new replica needed after its checkpoint, so a rebuild under load sent partitions twice. | the logs of [a run on separate machines](separate-machines.md) | `replica`: `an_heir_has_kept_the_log_for_a_follower_that_lives_and_lags` |
| On a stock Debian, whose own name is 127.0.1.1, stores listened where nobody could reach them. Under the units, a program could delete the data of a store on its machine. | [following the guide](deploying.md) under systemd | none |
| `store --found` founded a store again that had lost its disk, even while its cluster served. | reading | `cli`: the tests in `founding.rs` |
| A window that was only queued on a slow link was sent again every half second, until leases expired. | nights of 4,000 workers on separate machines | `replica`: `a_window_that_is_queued_on_a_slow_link_is_not_sent_again` |
| A follower that had restarted, and was still running its own log, was sent that log again, or a checkpoint. The leader took what it had applied for all that it had. | the logs of [repeated power cuts](start-time.md) | `replica`: `a_follower_that_is_still_running_its_own_log_is_sent_no_checkpoint` |
| A small query was ended for using too much memory. Its runner had been weighed while it was being started, when it [still shared its store's memory](sql-runners.md). One could also be refused because large ones had filled the limit. | 22 queries at once on a large store | `cli`: `small_queries_are_answered_whatever_the_others_have_taken`; it meets the first only by luck |
| A long `send_all` that met a full disk said "refused" with its first messages saved, so a repeat would have doubled them. That means that nothing has changed; it now says `Halfway`. Removing an empty directory had the same fault, and [is atomic now](removing-directories.md). | reading | `sim`: `mail_that_was_saved_in_part_is_not_reported_as_refused`, `a_removal_that_is_cut_short_is_whole_or_nothing` |
| Under a paced submitter, a partition that had been [spared](sparing.md) stayed so. | nights with faults on separate machines | `sim`: `a_partition_that_was_spared_gets_its_share_again_from_a_paced_submitter` |
| A submitter spaced its looks at the backlogs by the number of jobs on the last partition alone. It now takes the mean. | reading | `client`: `the_looks_are_shared_by_the_jobs_of_all_partitions` |
| After a retry of a growing job, a new task was skipped for a failure of the round before, if it came after a task that was about to be revived. The job failed again, with no failed task. | reading | `kernel`: `a_new_task_is_not_skipped_for_a_failure_that_is_being_retried` |
| Three calls trusted their senders: a submitted task's reads were not checked to be paths, a job's flaw could have any length, and a refused exchange had already opened its grant. | reading | `kernel`: the stories in `guards.rs` |
| Tasks recorded their results after `CALL cancel_job` had returned, since a partition whose leader was paused had not heard. Python's `cancel` returned as early. Both now wait for the job to settle, as `job cancel` does. | steering jobs under faults | `cli`: `cancelling_returns_only_when_every_partition_has_heard` |
| After a backup was restored under running workers, `verify` found a worker over its slots. Worse, a job could hang, or a task be given another's result. An exchange now [shows which history it belongs to](restores.md), and the runbook stops everything. | restoring in the middle of a job | `kernel`: `restores.rs`; `cli`: `a_worker_that_outlives_a_restore_does_not_read_the_undone_file_from_its_cache` |
| An `rmdir` that lost a race had the directory aside for a moment, so the winner could fail too, or find its saved files under a hidden name. It now [changes nothing until it deletes](removing-directories.md). | racing two mounts | `sim`: `of_two_removals_and_a_new_file_exactly_one_wins`; `kernel`: `watches.rs` |
| `verify` called every file unreadable if its credential was revoked while it read them back. | reading | `cli`: `a_verifier_that_is_revoked_does_not_blame_the_files` |
| A submission failed as "unavailable" if a spared partition went down after saving all its tasks, because a look at its backlog counted as a chunk. | reading | `sim`: `a_submission_does_not_need_a_spared_partition_that_has_saved_its_tasks` |
| The harness blamed a fault for the ten seconds that a write had waited in the outage before it. A stall now counts from the recovery before its fault. | the fault harness: seed 14071 | `faults`: `a_stall_is_charged_to_a_fault_only_from_the_recovery_before_it` |
| Just after Python's `retry`, a future could give the old failure: its partition had not heard, or had not yet revived the task. A retry now waits until all have heard, and a task that is to be revived has no ending. | the runbook's script: seed 14691 | `cli`: `retrying_returns_only_when_every_partition_has_heard`; `kernel`: `a_partition_that_has_heard_of_a_retry_tells_no_old_failure` |
| `SET statement_timeout` did not hold for the later statements of its own message, which all shared one limit. Each now has its own. | checking the documents | `cli`: `a_timeout_holds_for_the_later_statements_of_its_own_message` |
| A cancellation was saved, and if the wait for its job to settle then failed, the error was the one that says that nothing has changed. | a probe by hand: seed 15098 | `cli`: `a_cancellation_that_was_saved_is_not_reported_as_no_change` |
| A large file's deletion could reach a bulk partition before its link, on another stream. A repeated block that came between the two was then kept for ever. The partition that linked the file now repeats the deletion. | reading | `kernel`: `a_block_that_comes_between_an_uploads_deletion_and_its_link_is_freed` |

## Bugs found by aimed attacks

A million recorded calls under random faults found nothing wrong in `7d4ea00`. Attacks that were aimed by reading it found these.
Each part says why the simulator and the trials had missed them, and what they have gained.

### Bootstrap, retired stores and damaged logs

| what went wrong | why it was missed | what finds it now |
| --- | --- | --- |
| A copy of a folder from before its first start voted at once, and an acknowledged file was lost. So did a folder that was founded again while no store answered. [The cure](founding.md) | The simulator's founding was an argument of the first start, and on no disk, so no copy could have it. Its faults began after the first writes, as a comment admitted. The trials copied only running stores | `sim`: `--old-disks`, and the planted `VoteWithFoundingDisk`. `faults`: `roll-back-to-founding`. `founding.rs` in `replica` and `cli` |
| Removed stores that booted again served stale reads, and took writes that were lost. [The cure](retired-stores.md) | Both kept to the rule on disks, which excused it, and never started a removed store from an older disk. Their clients were given the founders' addresses only | `sim`: `--retired`, and the planted `SkipGreeting` and `BelieveFirstMap`. `faults`: `retired-stores`. `retired.rs` in `replica` and `cli` |
| A store whose tapes were older than its checkpoints was called healthy. Three such restores in a row lost every large file | Both copy a disk at one instant, and the trials damage the tapes of one store only | `cli`: `a_tape_that_is_older_than_its_checkpoint_is_refilled_before_status_is_content`. Neither makes such a copy yet |
| Damage to what a purge had copied was cut off as a torn tail | The simulator has no files, and the trials took a store that had lost its log's end for an old disk | `store`: `damage_to_what_a_purge_has_copied_is_never_taken_for_a_torn_tail` |
| Replicas could [differ unseen](divergence.md#the-audit) | No fault makes them differ | `replica`: the stories in `audit.rs`, which spoil a row by hand. Both fail if the audit ever convicts a replica |
| A clone of a store's machine, given `--join`, added a store to the map before it refused the folder | Nothing cloned a folder | `cli`: `a_clone_of_a_stores_machine_does_not_join` |
| A read of a file that had just been replaced took 4 s while one store was paused, since it waited for that store twice | It is rare | `sim`: seed 40 came to it, once the founding had shifted every seed |
| A partition whose tasks were all running told its submitter, from the next tick on, that it had none, and so was hardly spared | The story passed narrowly, on a few lucky answers | `sim`: `a_partition_that_was_spared_gets_its_share_again_from_a_paced_submitter`, once the founding had shifted its ticks |

### Leases and workers

| what went wrong | why it was missed | what finds it now |
| --- | --- | --- |
| A dead worker's task waited 27 s [under a stuttering leader](stuttering-leaders.md), and 20 s while one leader after another was paused | Every pause came once, with seconds of calm after it | `replica`: `leases.rs`; the simulator's `--stutter`; the trials' `stutter-and-kill-worker` |
| A program [ran beside its next attempt](watchdogs.md) when its worker was cut off and then paused | The simulator has no programs, and takes a paused worker's tasks for stopped. The trials cut or paused a worker, never both, and gave the old attempt 10 s to let go of its lock | `programs/leases.rs`; the trials' `cut-then-pause-worker`, which allows no wait |
| A program that stopped its keeper outlived its time limit and its job. A keeper that was still cleaning up held up the next task | Tests only killed keepers, and left little litter | `programs/trees.rs` |
| A program that had [stopped its keeper](watchdogs.md) outlived its lease if its worker was paused or killed. A worker that left did not wait for a program that was slow to die | One fault at a time: the worker was always there to help, and SIGKILL always worked at once | `programs/trees.rs`: `…though_its_worker_is_paused_or_killed`; `programs/leases.rs`: `…slow_to_die`; `worker`: `a_stopped_task_keeps_its_lease…` |
| [One broken worker](broken-workers.md) failed four tasks in five | All workers were alike, and failed only by dying | `programs/broken.rs`; the trials' `break-worker` |
| Any worker could read any task's mail, and any Python job's values | The workers of the simulator and the trials ask only for their own. The test of roles asks who may make a request, and not about whose rows | `sim`: a stranger asks for a lease's mail at each exchange. `kernel`: `proofs.rs` |
| A worker remembered a Python job's partitions by its number, which a restore gives out again | Found by reading. No restore was made under Python jobs | There is no such memory: each lease says. `kernel`: `proofs.rs` |
| `shutdown(cancel_futures=True)` killed running calls, a failed `map` ran on, and a result that exited while it was unpickled hung all later futures | The simulator has no Python, and the trials' functions are neither mapped nor withdrawn. The tests were written from our executor, and two even relied on the first. None was taken from the standard one's contract | `python/tests/test_executor.py`; the trials' [`--executors`](#three-more-loads-for-the-trials) |
| fsspec's `mv` of a glob onto itself deleted the only copy. A text or compressed file was saved by half when its block raised | fsspec's own suite has no overlapping move, and our test opened only plain binary files | `python/tests/test_files.py` |

### Snapshots, epochs and the clock

| what went wrong | why it was missed | what finds it now |
| --- | --- | --- |
| One read with a worker's credential and the last epoch made every later snapshot stale, and then impossible. Any writer could move the clock too. | Every client in the simulator and the trials was honest about its stamp. The mutants garbled calls, and not the frame around them. The manual even admitted it | `sim`: calm seeds forge stamps, and `BelieveClients` is planted. `cli`: `no_credential_but_a_stores_moves_the_clock_or_the_epoch` |
| A snapshot had a message without the file that the same thread had saved before it. Each connection carried its own epoch. | Each actor had one client, and every invariant was about what the cluster itself causes. And among three stores each commit tells the epoch to all, so it takes six or more: the planted bug went unseen in 100 seeds with three | `sim`: two processes save in turn just after an epoch opens, and `SaveWithoutEpoch` is planted among nine stores. `cli`: `no_snapshot_has_a_save_without_the_one_that_another_process_made_before_it` |
| Across one dead link between two stores, most queries failed, and blamed a missing leader. | The trials made that very cut, but took "unavailable" from a query as a right answer at any time. The simulator has no SQL | `faults`: a query within such a cut must be answered. `cli`: `every_store_answers_queries_across_a_dead_link_and_status_names_the_link` |
| From the fix of the first: a heartbeat that was refused for being ahead came back as an urgent call. With a slow clock on the leader its partition never came to rest, and deleted bytes waited for the next regular checkpoint. | It was not missed | `sim`: the check for leaks, in one seed of 280 with `--giants`. `client`: the test in `retry.rs` |
| A store that ran for five seconds with its wall clock 95 years ahead dated everything after that in 2122, for good. | Both set wrong clocks, and checked only that times were in order | `replica`: `one_wrong_wall_clock_changes_nothing` |

### SQL

| what went wrong | why it was missed | what finds it now |
| --- | --- | --- |
| One query with a huge `LIMIT` [aborted a majority of stores](sql-memory.md). | The simulator runs no SQL, and the trials asked only modest queries. The tests of limits tried large values, and no large limits | `cli`: `no_number_in_a_query_makes_a_store_allocate`; a trial with `--meddle` asks such a query |
| Expressions [silently differed from PostgreSQL's](sql-expressions.md): integers wrapped, casts truncated, and time zones were ignored. | The simulator runs no SQL, and the trials ask a few fixed queries. Every expected answer was written by us, for expressions that we knew to work | `cli`: `sql/postgres/`, which has a real PostgreSQL judge generated queries. The trials' [`--postgres`](#three-more-loads-for-the-trials) does so too |
| `NOT IN`, and two `IN` lists on one column, lost their nulls. A name in `ORDER BY` could mean another column than in PostgreSQL. | Likewise | the same, and `needed.sql` beside it |
| A window that built on a named one lost its clauses. `SELECT *` from a `LEFT JOIN … USING` could show a null key. A subquery's order was dropped below a `LIMIT`. Subqueries that depend on the row were wrong with an aggregate under `EXISTS`, an `OFFSET`, a window or an outer join. | The generator varies expressions, within few shapes of query. These came from 200 queries of other shapes, written by hand, so more are likely | `cli`: `clauses_that_would_have_another_meaning_are_refused`, and `needed.sql` |
| `string_agg`, or any expression, over 2 GiB of text in one batch failed with "the query engine failed". The memory limit did not prevent it, since Arrow checks a repeated constant's offsets before it allocates. Arrow still panics, and the session turns that into an error with the limit | The tests of huge values stayed just below 2 GiB, or met the memory limit first | `sql/limits.rs`: `more_text_than_a_batch_can_hold…` |
| `path like 'run7/%'`, without its first slash, showed every file of the cluster under that prefix. | Lookups were compared with scans only for absolute paths | `cli`: `lookups_agree_with_scans_and_work_is_done_where_the_rows_are` |
| Moves nested a tree 80,000 deep, and every unfiltered query on `files` ran out of memory in building its paths. A path is now built only for a query that uses it, and is null beyond 4,096 bytes. | The limit on a path was taken for a limit on depth, but a move cannot know what is below it | `cli`: `a_tree_that_moves_have_nested_beyond_any_path_fails_no_query` |

### The cost of a call

| what went wrong | why it was missed | what finds it now |
| --- | --- | --- |
| One call of 1.8 MB killed a majority, at every start. Each of its edges made a page of 64 tasks, in a job that nobody had opened. So did 20 MB of deep paths, from a worker. | The simulator's garbled calls were small, and judged only by panics and invariants. None of those was about memory, and no machine in the simulator or the trials could run out of it | The invariant that a job has at most four rows for each task, which the simulator also checks after garbled calls. `roles::weights`, and `costs` in the kernel's stories |
| An observer's lookups killed all stores. Their names had no limit, each name was borrowed for 20 s, and the caller chose to be vital. | Every client in the simulator and the trials was ours, and ours are honest. The tests of abuse sent noise and unread answers, but no valid call that was aimed | `roles::weights`, `costs`, and the invariant that all parked calls are counted. The trials' [`--hostile-observer`](#three-more-loads-for-the-trials) sends such lookups |
| A full store took steps, renames, jobs and pins without end, and any call that said it was vital. | The test of a full store tried a new file and a deletion, and so did the trials | `admission` in the replica's stories. A procedure is now growth unless it is listed otherwise |
| 40,000 empty jobs took 1.6 to 2.2 GB a store. | No run had more than a few dozen jobs, and memory was judged only after their removal | The invariant that a part with no rows is not kept, which any simulated job on few partitions would break. `roles::weights` |
| Each finished job kept about 5 kB on every partition where it had a task, and wrote twenty pages for it into every checkpoint. | The jobs of the first attack were empty | `costs` in the kernel's stories counts the pages. `folding` checks patches and checkpoints of folded tables against a model |
| Mail or an edge for a partition that is not one of the job's made a part there, which nothing removed. | Honest senders name only the job's partitions, and garbled calls seldom run a task to its end | `strangers` in the kernel's stories. A removal now goes to every work partition |

### The effects of a task

| bug | why it was missed | what would find it now |
| --- | --- | --- |
| A fan-out was [one record](cutting-to-size.md), larger than a frame | The simulator had no growing job, and its network no frames. The trials' functions spawn a few small tasks | `Kernel::check` bounds every parcel, so 130 kB is enough to show it. `--giants` adds such jobs under all faults. `sizes.rs` in `crates/os/kernel` |
| A runaway's [staged effects](staged-effects.md) had no bound | Every workload's tasks ended, and simulated stores had no memory to run out of | With `--giants` they have room for 4 MiB, and tasks that need more must fail alone. `runaways.rs` in `crates/os/kernel`, and `extremes.rs` on real processes |
| A valid line over 254 MiB was refused, and a push of orders had no bound | The generated shapes have a million short entries in one list at a time | `--giants` has lines of several sections, and the simulator's network bounds each frame of orders. `sizes.rs`, `extremes.rs` |
| A task whose file was larger than the disks filled them again and again | A simulated disk was full when a fault said so, and never because of what was written | A story in `crates/testing/sim` whose disks are full by their content |
| Functions went on sending to a full mailbox, and tasks to a partition on a full store | No workload fills a mailbox, and none asked what a store takes in while it is full | `backpressure.rs` in `crates/os/kernel` |

### Starting and catching up

| what went wrong | why it was missed | what finds it now |
| --- | --- | --- |
| Stores at their memory limit needed up to twice as much to start, and so never could. They had held their followers' pages packed, and a start unpacked all. [Unpacked rows are now a cache.](packed-pages.md) | The simulator's stores have no memory to run out of: a shortage is a flag. The trials' stores held a few thousand tasks, and nobody weighed them | `faults`: `--ballast` fills the stores, and weighs them after each recovery. `cli`: the tests of full stores in `room.rs`. `tables`: `packing.rs` |
| With that mended, one `select count(*) from tasks` took a full store from 760 to 1,750 MiB. Before, it would have done the same after a failover. | It was never tried on a leader whose pages were packed | the same trial, whose queries go on throughout. `cli`: `a_query_over_everything_fits_in_full_stores` |
| When a task with a million followers ended, their records unpacked every page of a full store within a second. | As the start above. No trial ran a job that was larger than its stores' memory unpacked | `cli`: `full_stores_take_over_from_one_that_dies_and_it_gets_their_checkpoints_beside_its_own`. `tables`: `packing.rs` |
| With 64 lines of 6 MB an emptied store was never rebuilt, because one page was longer than a frame. | The simulator passes messages without frames, and no workload of either had a line of more than some kilobytes | `faults`: the ballast has such lines. `cli`: `an_emptied_store_is_rebuilt_though_a_page_is_larger_than_a_frame` |
| A replica that had been down was sent all live bytes, again and again, while clients wrote faster than `--catch-up-rate`. [It now asks for what it lacks.](catching-up.md) | In the simulator a checkpoint arrives within a few fsyncs, whatever its size. The trials wrote far less than the rate, and never the gigabyte at which a leader drops the log | `faults`: `--churn`, with a low rate and a short log. `cli`: `catching_up.rs` |
| `status` exited with 0 meanwhile, since that replica voted. | The trials took that very exit code for recovery, so they would have missed the bug above even if they had met it | the same. `cli`: `status_fails_and_names_a_replica_that_votes_but_is_behind` |
| Bytes that a mere tick freed, as when a dead worker had staged them, stayed on the tape until the next regular checkpoint. | The simulator's seed 379 left such a leak once. That seed no longer comes to it, so that this was its cause is a guess | `replica`: `the_bytes_that_a_dead_worker_had_staged_do_not_stay_on_the_tape` |

### Found by the fuzzers

The simulator's clients are honest. It garbles their calls, but only on a copy of one kernel that it then throws away, so it saw no
leak, no wait for another partition and no cost. [The fuzzer](fuzzing.md) keeps whole clusters of such calls, and deletes everything in the end.

| bug | found by | test |
| --- | --- | --- |
| A worker that put a `Peek` into a task's effects could name a partition that does not exist. The loan was asked for ever, and its outbox never emptied. | `calls`: what cannot be deleted | `kernel`: `a_task_that_peeks_into_a_directory_fails` |
| An upload that was mailed to a task with a size of 0 was never freed, whatever blocks it had. | `calls`: what cannot be deleted | `kernel`: `an_upload_that_is_mailed_as_empty_is_freed_with_its_job` |
| An imposed map could say that a partition had been forced billions of times, which overflowed its inodes' numbers. From 4,096 times on, they would have been another partition's. | `requests`: a panic | `protocol`: `no_partition_is_forced_until_its_numbers_overflow` |
| A truncated message at the SQL port, also a stranger's, made [pgwire's decoder](sql-wire.md) panic. That ended only its connection, but wrote to the store's log. | messages cut short at a running store | `cli`: `malformed_messages_get_a_protocol_error_and_nothing_panics` |
| One task with a number near 2^28 took 32 MiB, in a call of a few bytes. The work on [the cost of a call](#the-cost-of-a-call) mended that at the same time. | `calls`: the bound on memory | `fuzz`: `calls_under_any_role_keep_the_invariants_and_their_bounds` |

### Found by the independent check

Its author wrote none of the system, and aimed by reading. Each name in the last column is a check in [`checks/attacks`](../checks/attacks) that was seen to fail.
The first eight were in `7d4ea00`. The last three came with the fixes above, or got past them.

| what went wrong | why it was missed | what finds it now |
| --- | --- | --- |
| A copy of a running store, whose tapes were older than its checkpoints, voted at once. After one such copy on each store in turn, 6 of 6 saved files were gone. | Old disks were always copies of one moment. Damaged tapes were few bytes, which a read or the scrub mended in time | `parts_are_of_different_moments` |
| fsspec's `mv` with a trailing slash, a glob or a list deleted the only copy if source and target overlapped. A block that raised saved half a file over the old one, unless it was opened with plain `wb`. | Only the paths that reach our own `rename` and `__exit__` were tried. The simulator has no Python | `a_move_onto`, `a_block_that_raises` |
| `path like 'nope/%'` returned every file, under an invented path. | Lookups were compared with scans only for keys that exist | `a_lookup` |
| Steps took the stores to 1,750 MiB at a limit of 300. Tasks put 2.5 million messages in a mailbox that is full at one. | A full store and a full mailbox were each tried with one kind of writer | `steps_do_not_outgrow`, `overfill` |
| A task with an output larger than the disks filled them, was given back at no cost, and did so again for ever. | Disks were filled from outside, so waiting was always right | `no_disk_could_hold` |
| A program outlived its timeout and its cancellation while its keeper was stopped. Deep litter held up the next task for over 40 s. | Keepers were killed, and never slow | `stops_its_keeper`, `litter` |
| One store's wrong clock dated everything in 2122, for good. | Times were only checked to be in order | `wrong_clock` |
| What a call changed in its `partial` or closure, later calls saw. A global that was bound anew was not sent. | No tested function had state | `what_a_call_changes` |
| A dead worker's task waited 20 s while each new leader was paused in turn. | The first fix counted a leader's pauses, and not the time between leaders | `one_store_after_another` |
| 212 of 256 valid tasks failed, because the others had filled the stores. | The bound on staged effects was tried with runaways, which deserve to fail | `modest_tasks` |
| 3,000 tasks with one report each took the stores to twice their limit. | Only effects in several reports were weighed | `one_report_each` |
| A job waited for good while all workers were cut from one store that went on leading. They now [use a tunnel](workers-cut-from-a-leader.md). | Workers were cut from all stores or from none | `keeps_its_lease`; `tunnels.rs` |

The checks themselves were wrong four times. One demanded an error that its faults did not always cause. One wrote to a directory whose home was dead.
One counted snapshots in a fixed time, too few on a busy machine. And the relay took a second to learn who was calling, which made a sound link look dead too.

### Each test without its fix

Each fix was taken out of the mended code by a temporary switch, and its tests were run. Names are the start of a test's name, in `cli` unless a crate is given.
The trials were not run in this way, so what is said of them above is not shown here, but for [three loads](#three-more-loads-for-the-trials).

| failure | taken out | test | what it said |
| --- | --- | --- | --- |
| old disk from the founding | its suspicion | `a_copy_from_before_the_first_start` | `/saved is damaged: no replica has all its bytes intact` |
| retired stores | the greeting and the witnesses | `a_client_that_can_reach_both`; `they_serve_no_client` | it read `old`; a command that must be refused succeeded |
| forged epoch | the check of stamps | `no_credential_but_a_stores` | a forged stamp was not refused |
| slow reassignment | counting pauses | `replica`: `a_lease_ends_on_time_while_all`; `sim`: `--stutter` | 27.5 s; in seed 3 a dead worker had leases after 10 s |
| a task in two places | the timer, for beats again | `a_program_has_ended_before` | `beside` |
| snapshots out of order | asking for the epoch | `no_snapshot_has_a_save` | 2 answers of at most 480 were out of order. It is a race, and may be missed |
| wrong SQL answers | the dialect | `generated_queries_have` | 194 of 2,000 were wrong |
| | only the check on `bigint + bigint` | `what_operators_need` | `-9223372036854775808`. The generated queries passed |
| a broken worker | blaming workers | `a_worker_that_lacks_a_program`; `tasks_wait_for_the_only_worker` | the job failed; the worker was never set aside |
| the Python executor | the changes to `futures.py` and `job.py` | `test_a_result_or_a_callback`; `test_cancelling_futures`; `test_a_map_that_fails` | `TimeoutError`; the other two waited until pytest's timeout, for calls to be spared or withdrawn |
| restart when full | packed loading and sweeps | `full_stores_load_their_checkpoints` | 397 MiB to start, against 300. With them it takes about 180 |
| | sweeps | `full_stores_run_a_long_log` | 443 to 447 MiB in four runs, against 428 |
| never catches up | asking for what it lacks | `a_store_that_was_down_is_sent` | 64 MiB were sent, for 14 |
| | the pace | `a_store_catches_up_while` | not healthy after 120 s |
| | `behind` in `status` | `status_fails_and_names` | it did not say so in 120 s |
| a query kills stores | the bounds on kept rows | `no_number_in_a_query` | the store hung up, at `limit 9999999999999999` |
| a runaway task | weighing staged effects | `kernel`: `runaways.rs`; `sim`: `--giants` | 6 of 7 failed; in seed 0 no runaway had failed |
| | | `runaways_fail_alone` | it hung, with stores at about 780 MiB against 571, and was ended after 280 s |
| a fan-out blocks its stream | shares and fragments | `kernel`: `a_fan_out_travels`; `sim`: `--giants` | a parcel of 3,056,233 bytes; in seed 1, of 257,333 |
| a giant page | pieces | `tables`: `rows_of_any_size` | a piece was over its limit |
| | pieces and sections | `an_emptied_store_is_rebuilt` | not healthy after 120 s: `a frame of 282707848 bytes is too large`. Either fix alone passes it |
| a poison entry | limits, weights and strays | `a_call_that_is_too_heavy` | the call was taken |
| | strays | `scattered_task_numbers`; `sim`: `--giants` | the store grew by over 256 MiB; in seed 0, `job 1 has far more rows than tasks` |
| | deriving the class | `replica`: `a_full_store_takes_only` | a full store took a transaction |
| an observer's lookups | limits, budgets and returning loans | `an_observers_many_lanes` | the store grew by over 256 MiB |
| many jobs | empty parts and folding | `thousands_of_empty_jobs` | the store grew by over 128 MiB |
| | empty parts | `sim`: `--giants` | in seed 0, `job 22 has a whole part, and no rows` |
| a dead link | detours | `every_store_answers_queries` | `partition 1 is unavailable` |
| anybody's mail | the check of the worker's key | `kernel`: `only_the_holder`; `sim`: `--giants` | the mail was read; in seed 0, `a stranger can read the mail of task 0` |
| a hurried heartbeat | leaving it unhurried | `client`: `a_heartbeat_is_hurried_when` | its second try could not wait |
| bytes that a tick frees | counting that tick as busy | `replica`: `the_bytes_that_a_dead_worker` | `store 2 keeps freed bytes` |

Two tests could pass without their fixes. Unpacked, a start from checkpoints took 397 to 439 MiB, and was allowed 428. It is now held to the limit of 300.
The test of a giant page passed once in five runs, probably with a checkpoint from the middle of its submission. It now demands one that is larger than a frame.

### Three more loads for the trials

Three failures need no fault, and at first only ordinary tests were added for them. Each now has a load in the trials, behind an option so that older seeds do what they did.
To see that they find the real bugs, we added the same loads to the harness of `7d4ea00`, and ran that against its own binary and Python package.

| failure | option | on `7d4ea00` |
| --- | --- | --- |
| wrong SQL answers | `--postgres URL`: generated expressions go to a store and to a real PostgreSQL | Seed 31003, 4 faults: 14 of 35 answers differed. Most did so in their digits or type, and one gave 89.99999976158142 for 90 |
| the Python executor | `--executors`: a result that exits, `shutdown(cancel_futures=True)` and a `map` that fails, over and over | Seed 31002, 4 faults: all three in the first round. 2 futures hung, 12 calls were cancelled after they had begun, and 48 were left to run |
| an observer's lookups | `--hostile-observer`: 16 lanes look up 2,000 new names at a time, and the stores are weighed | Seed 31001: a store had 1,081 MiB after 3.6 s, and may have 1,024 |

Our first observer had 4 lanes, and `7d4ea00` passed a trial of 4 faults with it: only 105 lookups were made.
With the fixes, seeds 31001 to 31003 passed with all three options and 12 faults each. They had 264 answered expressions, 100 rounds of executors and 7,804 lookups, of which half were answered.

A call that was cancelled after it had begun counts only in a trial that loses no worker, since a lost attempt has to begin again. The trials compare only expressions of constants; the test in `cli` also has tables.

## A test that took a stranger for its program

`a_worker_that_leaves_gives_a_task_back…` once said that the first attempt still ran beside the second. Our first guess was that the worker had left before it had killed the program.
Then 120 runs at a load average of 200 printed the process that they saw. Three failed, and each had seen a thread of another process: with 32,768 numbers and about 2,000 forks a second,
the dead program's number had been used again. The test now knows the program by its start time too. Its sibling, which must see a suspended program, shows that it still can.

It happened again, to `a_tree_that_has_stopped_its_keeper_ends_all_the_same`, and our first guess was that the worker reported before the tree had gone. Beside the whole suite the test failed 7 times in 128.
Each time the error was the right one, and all 13 "survivors" were strangers, such as a store's threads. The machine made 7,000 threads a second, so its 32,768 ids went round in under 5 s.
The first mend had been made in one test only. Now the harness has a `Process`, which is an id and a start time, and every assertion that a process has ended uses it.

## Two tests that raced with the system

**`packed_pages_give_the_same_answers`** once counted 56,020 waiting tasks before a restart and 57,101 after. It took two equal answers in a row to mean that nothing would change any more.
But workers that get no answer while they leave let their leases expire, and for those five seconds nothing changes. Starving eight runs of processor time did not bring that about. Pausing the stores while the workers left did:
the wait ended with about 2,000 tasks `running`, and they became `ready` without any restart. When the second look came before the expiry, packed pages gave the same answers (4 runs of 4). When it came after,
that one count differed and no other (3 of 3). The test now waits until there is no lease, and no batch that may tell of a task. Our first condition, that no batch at all be unconfirmed,
never held: a partition that has ready tasks keeps asking for workers.

**`a_store_that_was_down_is_sent_only…`** wanted its two damaged blocks to come with the checkpoint. Since every start verifies the blob log, the refill may fetch them first, and at a load average of 130 it did.
The test now counts both ways. A second test damages a store that is only paused, where the transfer alone must find the blocks.

## A hole that a later blob hid

The attack `parts_are_of_different_moments` gave each store in turn an old blob log, and 1,239 acknowledged bytes ended as zeros on all three. It had passed before.
A store saw the holes when it started, then wrote the blobs of later entries again, and then looked for holes anew to fill them. Holes are whole blocks, so a lost extent in the block of a later blob
was no longer in one, and `status` was content. The test of the refill had waited until checkpoints covered everything, so it had no later blobs.
`a_lost_blob_is_refilled…` has such a blob.

To widen each hole by a block is not enough, since no hole need be left, and nor is it to remember the first look, since the store may die in between. Our first fix also read the last 256 KiB before the checkpoint's end.
The next check lost a file all the same, by deleting 600 kB between that file and the end, and killing the store before its refill.
Our second fix read the last *live* extents, wherever they lay, and `a_lost_blob_is_refilled…` gained that case.
A third attack had the store write a new checkpoint before it could refill, which moved the last extents away from the loss. Our third fix kept a marker on disk until the refill had ended.

A fourth reader broke that in four ways. Each is an attack in [`test_disks.py`](../checks/attacks/test_disks.py) that was seen to fail. We then gave up guessing where a loss may be: [a start verifies everything](refill.md).

| what went wrong | attack |
| --- | --- |
| Zeros that were far from the end, with no hole, were not looked for. After one such disk on each store in turn, **a saved file was lost** | `zeros_far` |
| The refill gave up after 15 passes in which the map called all replicas up. But without a majority the map cannot change, so it gave up exactly when the others were down | `the_silence` |
| A replica took a checkpoint whose sender lacked an extent, while the third was out of reach. It never asked again | `a_checkpoints_sender` |
| A leader that could not mend a committed entry sent its zeros, and the follower did not know | `an_entrys_sender` |
