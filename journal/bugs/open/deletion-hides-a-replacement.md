# Deletion hides a replacement

**Found by** a model that tested `e2210dd9`.

**How it showed.** Job 2 replaces job 1's output by `--reuse` with a temporary one, which the cluster removes. Job 3 writes the path anew. Job 1's reader, which is `after` its own writer, gets job 3's bytes and is `done`. Unlike in the documented case, nobody has deleted job 1's file. No fault. 3 of 3.

**Cause,** as read at that commit. `os/files/src/transaction/plan/mod.rs:425`: the record of who was displaced lives in the file's row, and goes with the temporary output. Let a reader check that it gets its own job's version.

**Not fixed.** Three designs were worked out on paper, and no code was tried. A tombstone for each path leaks a row for each temporary that a rerun replaces. A mark on the parent keeps it out of the path cache for ever. Failing every reader of a later job's file breaks the documented delete-and-rewrite, and `job retry`. [The script](../../../checks/known/assorted/deletion-hides-a-replacement.py) shows it.
