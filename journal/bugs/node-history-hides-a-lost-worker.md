# `node_history` blamed a machine's holder for its worker

**Found by** a model that tested `e2210dd9`.

**How it showed.** With default names, no worker had a row, and a killed worker showed as a lost holder.

**Cause.** The view merged rows by minute and name. The stored spans have no role in their key either, so a store and a holder of one name shared theirs.

**Fix.** The view's key has the role. From format 15, holders have a table of their own.

**Test.** `investigating::the_nodes_history_tells_namesakes_apart_and_forgets_a_holders_old_disk`. It fails on a build from before the fix.
