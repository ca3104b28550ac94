# Others' queries made a team full

**Found by** a model that read [the count of teams' bytes](one-teams-tree-lifts-all-byte-ceilings.md), and shown by another.

**How it showed.** Seven idle cursors over `tasks` had all of `--sql-memory=24M`. A team with 20 bytes in 20,000 directories was then taken for full, with the event "too many directories to count".

**Cause.** The store's count shared its memory with the clients' queries, and three failures for want of memory stand for a tree that is too large.

**Fix.** The stores' own queries have that much memory to themselves, both in the store and among its runners. To ignore such a failure instead would let a team lift its own ceiling with a few cursors.

**Test.** `roles::directories::a_teams_bytes_are_counted_while_open_cursors_have_all_the_memory_of_queries`. Its steps show the bug on `da5e6f05`. No test crowds the runners.

**Cost.** While a very wide directory is counted, queries may take up to twice `--sql-memory` together. The threads are still shared, so three counts in a row that others slow beyond `--sql-timeout` make a team full.
