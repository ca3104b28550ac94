# mount-times-miss-some-changes

A task's rename did not move the file's `ctime`, so an incremental `tar` of a mount missed an older file that a task had moved over another.

**Who found it.** A model that read the journal.

**Cause.** The row's one date of change also says that a user has changed the file, which protects it from `--reuse`. So a task's move could not set it.

**Fix.** Format 14 gives a file's mark a second date, `renamed_at`, and `ctime` is the later of the two. A file that is made and moved in one commit needs none, and keeps its small row.
The test is `moved_by_a_task` in `logs.py`. A cluster has the fix once it is raised to format 14.
