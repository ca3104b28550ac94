# The order of a mount's saves

> The clocks that are described here have gone: [the store now orders truncations and appends](mount-truncations-and-appends.md).
> Before that, [each file has one state](mount-one-state.md), and a save [follows a rename within its directory](bugs/mount-loses-the-save-of-a-renamed-file.md).

**Problem.** Three scripts lost a program's output while every exit code was 0: a killed attempt's save replaced its rerun's result, an outage
of 40 s left a file empty for good, and so did a move of its directory. The mount trusted that an error from `close` is heard. Linux drops that error at an exit,
and shells ignore it. All choices here rest on reasoning and tests; none was timed against another.

**A save that an outage refuses.**

| option | verdict |
| --- | --- |
| wait for ever, as a hard NFS mount does | `--timeout` promises an error, and an exiting process that waits in FUSE cannot be killed |
| keep the draft, and retry | the first version. `program > out && touch done && rm input` could then show `done` before `out` |
| also have all later changes wait | one partition's outage would stop every writer on the machine |
| have only the same session's changes wait | chosen |

A reader on another machine who learns of the exit by other means than the mount can still open the old version until the retry lands.
A task's dependants [cannot](bugs/mount-task-done-without-its-save.md).

**Which save is the later one.**

| option | verdict |
| --- | --- |
| the last to arrive | the bug |
| refuse every rewrite of an unseen version | two `echo > file` at once would fail, and a large rewrite would lose to a busy appender for ever |
| date a save by its `close`, and a version by its commit | the first version. It needed a heartbeat and a table of stalled threads to guess when a `close` had really begun. A program that was stopped after its last write still replaced later work. Of two saves that an outage had put off, the later yielded if the earlier landed first |
| date both by the last write | chosen. It is what a local disk does, and the guessing went |

A suspended machine's program may write once more before its watchdog kills it, so a program that a signal ends replaces only the version that it has seen.
Appends are dated by their `close`, or a quiet logger would lose its lines to any edit.

The first version also failed every overtaken save. That broke "the loss of a store costs a pause, not an error". A caller that still waits is concurrent
with the later rewrite, so its save can count as having come just before. That does not hold if the later version was made from the old bytes, as an
append by fsspec is. So the store marks a write that follows an `Expect`, and only then, or after an append, does the caller get `ESTALE`.

**The fault trial's check of documents** had to allow that new error. A separate review found the error necessary, since the rewrite could otherwise only undo the later append,
but found the first check too weak in three ways. A rival that had itself been refused excused the error. So did a call by fsspec, which has no such rule. And nothing demanded what
the error is for: an unanswered rewrite could land at any time. The check has all three, and `doctored.rs` has lies for the first and the last. It cannot judge a stalled `close` that succeeds,
because the record lacks the time of the last write; `saving.py` covers that. No trial has yet run with the stricter check.
The two scenarios that had expected `ESTALE` after a move of the directory demand the saved bytes instead, which is stricter.

**A moved directory.** A save that misses its path goes by the directory's inode (`FileOp::InDirectory`). A file that has itself been moved
cannot be found, since there is no index from inodes to names. Its draft stays in the scratch folder, and the mount exits with 1.

## The rules in detail

- If you were waiting in `close` while another machine rewrote the whole file, your `close` succeeds, and the other machine's version stays.
- A program that a signal kills never replaces a version that it has not seen.
- Late appends of a program that has ended are refused if the file has since been rewritten. An edit counts too if the program was killed, or if the append is in doubt.
- A process that stands in a directory, or has it open, gets `ESTALE` there once another machine has moved or removed the directory, or `ENOENT` for a name that the directory lacks.
  The process never finds itself in another directory of the same name.
- A file that is replaced or deleted through the reader's own mount stays readable. A file that is deleted while open is kept on the local disk.
- Every `close` of a copy of a writer's descriptor saves. Times that are set in the middle of writing are saved with the bytes.
- A task waits only for the mounts on which it opened a file for writing. The wait covers mapped pages, and files that are still open.
- Unless the mount runs as root, Linux lets only `/sys/module/fuse/parameters/max_user_bgreq` reads wait at once.
