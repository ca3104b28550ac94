# A store with slow syncs falls behind for good, and is sent the same entries again and again

**Found by** a model, in [the second bad night](../runs/bad-and-sick-nights.md#the-bad-night).

**How it showed.** A store with 50 ms a sync had all 65 partitions. It wrote 115 MB/s where 165 were logged, and received 470. When majorities came to need it, partitions stalled for 40 s, and 7,540 tasks of live workers ran again.

**Causes.** There were two. Neither came with `58d79661..80e0925b`, which changes none of this code. In the first night the slow store had only half of the partitions.

1. *Why it fell behind.* The writer ended a batch at 16 MiB, and a batch costs two syncs. So the store could write 16 MiB in about 145 ms, however much waited. Its disk was busy for a tenth to a third of the first minute.
2. *Why it received so much.* `raft-rs` takes each response to a heartbeat for a sign that an append was lost. It then opens a full window by one message, or sends its probe again, which is up to 512 KiB each time.
   But a follower answers heartbeats at once, while its acknowledgements and refusals wait for its disk. And each round of reads is a heartbeat.
   So the leader overran the window, the follower dropped what came beyond 32 MiB, and the leader then repeated one probe for seconds.
   The night's logs count no messages, so this is inferred for that night: the leaders' readers of the log were busy, and their senders of deltas were not.

The stall fits the first: the store had to write its backlog before anything could be committed. Store 3 "received nothing for 55 s" because it was not running. The script deletes its folder before starting it, and that machine's disk was busy throughout.

**Fix.** A batch may have what the disk writes in half a second, from 16 to 64 MiB. And a response to a heartbeat sends nothing to a follower whose window is full, or which was sent a large probe in the last half second.
A full window that does not move is checked for loss, by an empty append, after 100 ms in place of 500. Nothing that is stored or sent has a new form.

Three stores ran on one loaded machine, in debug builds and on a file system in memory. `strace` delayed the third's syncs, and clients put files of 8,000 bytes without a pace. Each case ran once, for 6 to 14 s.

| the slow store, in MB/s | before | after |
| --- | --- | --- |
| writes, at 50 ms a sync | 99 to 120 | 225 to 297 |
| writes, at 100 ms, with readers | 49 to 67 | 150 to 230 |
| writes, at 300 ms, with readers | 23 to 34 | 17 to 34 |
| receives in that case, after 8 s | 363, and rising | 25 |

At 300 ms the batches do not grow, so the last row is the second fix's own gain.

**What failed.** With the check for loss left at 500 ms, `a_follower_gains_on_a_growing_log_at_the_catch_up_rate_unless_commits_wait_for_it` failed. The leak had been what found a lost window quickly.
A fixed 64 MiB was not tried, since a disk of 4 MB/s would then pass for hung.

**Costs and limits.** A large probe that is really lost is sent again after 500 ms, not 100. A store with a backlog acknowledges in steps of up to half a second.
A store whose disk cannot take the load still falls behind, and a partition that comes to need it still waits for its backlog. **The night has not been run again on machines.**

**Tests.** In `crates/testing/replication/tests/scenarios/catching_up.rs`:

- `a_follower_that_waits_for_its_disk_is_sent_one_window_however_many_heartbeats_it_answers`, which without the fix is sent 40 files for a window of 5;
- `a_probe_that_waits_for_a_disk_is_not_sent_again_with_each_heartbeat`, in which it is sent 68 times.

`batches_grow_where_syncs_are_slow_and_not_where_bytes_are` in `crates/db/store/src/replica_thread/writer.rs` tests only the rule, on a modelled disk.
