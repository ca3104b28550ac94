# Millions of tasks behind one hung the stores

**Found by** a model that tested `e2210dd9` at its limits.

**How it showed.** Three million tasks came `after` one running program. At about 1.3 million a replica thread spun, partitions lost their leaders, and writes got no answer for a minute. A restart ran the entry again.

**Cause.** The task's row had all its followers, so its page alone exceeded what an entry may leave unpacked. A replica that had the page packed then unpacked and packed it for each edge.

**Fix.** [Two rules](../rows-and-dispatch-at-size.md). From format 15 on, a row takes 1,024 followers, and the others lie in `further_followers` and are told in steps. In any format, work may leave four times its heaviest page unpacked.

**Tests.** `each_of_many_followers_…` in the kernel's `large_jobs.rs` bound the row, which had all 100,000 followers before. `a_page_that_alone_exceeds_the_bound_is_unpacked_once_for_many_steps` counts the unpacked bytes.
