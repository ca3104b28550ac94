# Retry passes the priority ceiling

**Found by** a model that tested `e2210dd9`.

**How it showed.** Tasks of priority 50 run when the ceiling is set to 0, and then fail. Their next attempts still have 50, and go before another job's 300 tasks of priority 10. The manual says that nothing passes this ceiling. 3 of 3.

**Cause,** as read at that commit. A leased task is ranked anew only by `enqueue` (`tables/ready.rs:30`), and a retry on another worker goes to a search instead. Call `follow` in `offer_again`.

**Fix.** From format 15 `requeue` gives a task its priority before it chooses between a queue and a search.

**Test.** The scenario `ceilings::a_ceiling_on_priority_holds_for_later_attempts_and_no_longer_than_it_is_set`.
