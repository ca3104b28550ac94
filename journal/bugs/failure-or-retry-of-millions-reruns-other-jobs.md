# Failure or retry of millions reruns other jobs

**Found by** a model that tested `e2210dd9`.

**How it showed.** Ten million tasks, in samples of 1,000, wait for one first program, with `--memory-limit 1G`. That program fails. Writes wait for 10 s, and another job's 64 sleeping programs are killed and run again on live workers, 24 to 48 times. 2 of 2 runs. `job retry` did the same in four runs by hand, though not in those two. With 30 million tasks and 6G, it held writes for 15 s and a query for over 30 s, reran those programs 96 times, and held another job's short tasks for 52 s. Cancelling the job instead costs 0.02 s. Eight million tasks under the default limit held writes for 2.4 s, and reran nothing. This is the lead `packed-pages-stall-calls`.

**Cause,** as read at that commit. From reading, and a flat profile of unpacking and packing. `EFFORT_AN_ENTRY` (`crates/db/engine/src/txn/mod.rs:27`) takes 32,768 rows for 10 ms. `doom` and `continue_retry` (`scheduler/src/tasks/graph.rs:65`, `parts.rs:36`) must also unpack and pack those rows' pages, on all replicas of a thread at once. Batches from other partitions have no budget at all, and share a queue with the leases' renewals. Charge unpacked bytes to the entry's budget, and let renewals pass.

**Fix.** [Entries are bounded by their toil](../toil.md). Ticks no longer work on a backlog, a wide graph is skipped depth first, a sweep packs behind that work, and a search for failed tasks leaves no page unpacked. In three runs nothing ran again. The longest write took 1.4 s in the calmest, and 2 and 3 s in the others.

**Tests.** `a_heartbeat_passes_the_skipping_of_many_tasks_however_many_ticks_are_in_flight` among the replicas' scenarios, and `a_wide_graph_is_skipped_without_a_queue_of_messages` and `a_search_for_failed_tasks_leaves_no_page_unpacked` among the kernel's.
