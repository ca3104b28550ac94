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
| `store --found` founded a store again that had lost its disk, even while its cluster served. | reading | `cli`: `a_lost_store_is_not_founded_again_while_its_cluster_serves` |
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
