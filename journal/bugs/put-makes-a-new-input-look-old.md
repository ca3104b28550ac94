# A copy of a tree made a new input look older than the results of its old version

**Who found it.** A model that tested the Python package's fixes, and had not written them.

**How it showed.** An input was edited, a result was saved in the cluster from its old version, and then the edit was put. The new input was dated 1.5 s before that result, so `make` would have kept it. `get --recursive` had the same flaw.

**Cause.** [An earlier fix](put-makes-a-stale-target-look-fresh.md) gave every file its source's time.

**Fix.** A copy first compares all files, and then chooses their times (`trees/comparing.rs`). A file that replaces other bytes gets at least the present. By itself that would bring back the earlier bug, for a replaced target beside an unchanged, newer source.
So every file that is newer at the source is moved after it. And an unchanged file never gets older, or the next copy would undo it all.

**Test.** `trees::no_copy_makes_a_stale_file_look_fresh`. The second round of `files_keep_their_times_in_both_directions` now moves the times forward, and not back.

**Cost.** No file is copied until all are compared. An unchanged file can get a later time, so `make` may remake more than it must. A file that the target lacks still gets its source's time, as with `rsync -a`: a copy that is resumed could not keep the order otherwise.

**Later.** To move unchanged files [was wrong](copy-freshens-an-unchanged-stale-result.md), and is undone.
