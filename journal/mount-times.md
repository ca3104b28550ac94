# `ctime`, and the times of directories

> Since format 14 [a task's move is dated too](bugs/mount-times-miss-some-changes.md), and a file [is dated by its save](mount-truncations-and-appends.md#the-time-of-a-late-close).

**Problem.** An incremental `tar` restored the old version of a file that `cp -p` had replaced, and `make` missed a directory's new file.
A file had one time, and a directory's never moved. The choices rest on reasoning.

| option for directories | verdict |
| --- | --- |
| update the directory's row with each name | each task of a night writes two files, and a spread directory has no one row |
| always show the present | `make` would rebuild for ever, and `tar` warns that the directory changed while it was read |
| `stat` lists the directory, and records a new time if the digest of its names has changed | chosen. Tasks do nothing for it, and all mounts show one time |

The price is a listing for each `stat`. The first version reused a large directory's listing for a while, and so could still hide a change from `make`.
The time can be later than the change, and a name that comes and goes between two looks leaves no trace.

A file's `ctime` is its version's time of creation, until a client moves the file or sets its time. Only then does the row grow.
A task's `renames` is not dated, since that would enlarge the row of every file that a task publishes.

## The rules in detail

A file's `ctime` moves when the file is saved, when its time is set, and when anything but a task's `renames` moves it. A file that was saved while the stores' clocks were wrong keeps its time.
At its first `stat` ever, a directory had the times of its newest entry. That [missed deletions](bugs/first-stat-dates-a-directory-too-early.md), so it now shows the present. A directory that cannot be listed within 5 s shows the present.
