# A rolling restart failed long queries

**Who found it.** A model that tested `58d79661`.

**How it showed.** A query that had run for a second failed with `57P02` when its store got SIGTERM, and nothing repeated it.

**Cause.** Any hang-up was taken for a death, which the statement might have caused.

**Fix.** A store that stops on purpose says so first: to its sessions by a warning with the code `57P01`, and to other stores by `HangUpAfterwards`, which `e2210dd9` knows too.

**Test.** `sql::stopping::a_long_query_moves_on_when_its_own_store_stops`, and the stop in `investigating::a_walk_keeps_to_the_memory_of_queries_and_no_query_is_repeated_after_its_store_has_died`.

**Cost.** A stop waits up to a second for a listener that reads nothing.
