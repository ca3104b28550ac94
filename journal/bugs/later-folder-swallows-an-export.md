# A job was done, though a later job had deleted its files before their export

**How it showed.** Two jobs each wrote 100 files of different names to one `file://` output folder. In 3 of 10 tries both were `done`, and 53 to 100 of the earlier job's files never appeared.
In the other 7, one job failed with "exists already", six times the later.

**Cause.** A program's commit deletes the copy at its URL, exported or not. The earlier export then published what it found there. That is right for a file, which the later job would have replaced anyway.
It is wrong for a folder, since an export deletes nothing. A folder that was deleted while it was listed also passed for a smaller one.

| option | verdict |
| --- | --- |
| The later job waits for the export | It would wait for ever behind a cancelled job |
| The copies are merged | Readers, exports and `--reuse` would each have to tell the jobs' files apart |
| **The earlier export fails** | Chosen. Its program fails in the same way if the later job commits first |

**Fix.** An export fails if its copy has changed from a file to a folder or back, or if its folder holds a later job's output with another seal. Its commit expects each directory.
So it also fails if the later job has only added a file. A later run that made the very same folder has the same seal, and does no harm.
A program that finds its URL's copy missing now expects that at its commit, so the loser of a race runs again, and the later job wins.

The export's work now has the outputs' names, which say what is a folder. That also ended a hang: an export asked for a worker that reaches the folder above its URL, and none did if the URL was the prefix itself.

**Test.** `crates/outside/tests/test_folders.py`. The race is not forced there, but 200 files make its window wide.

**Since then.** [Claims on URLs](../claims-on-urls.md) have replaced this fix. Jobs that write different names into one folder now both succeed, and a reader fails only if its own job's output was replaced.
