# Bugs found by faults

One line each: what went wrong, what found it, and the test that keeps it away.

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
