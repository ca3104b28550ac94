# `node_history` called a holder with a new disk dead

**Found by** a model that tested `e2210dd9`.

**How it showed.** A holder that had started again with an empty folder was `dead` in every later minute.

**Cause.** The row of its old disk was noted each minute too, and the view takes the worst.

**Fix.** From format 15, a holder that is not up is left out if one of its name and address is.

**Test.** `investigating::the_nodes_history_tells_namesakes_apart_and_forgets_a_holders_old_disk`. On a build from before the fix it fails at an earlier step. Its later steps are those of the script that showed this bug.
