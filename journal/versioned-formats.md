# Containers carry the format's version, and fields say since when they exist

> Since then, the guards and the pinned leaves have given way to [a frozen copy of the old code](old-behaviour.md).

**Problem.** One new column ended every existing cluster. Postcard writes no names or tags, so a store could only refuse data of another build.

**Options.** Only the last was built. The sizes are arithmetic, for the ten columns of a finished task, of which a night has 40 million.

| | a row grows by | why not |
| --- | --- | --- |
| protobuf, with `prost` | a tag for each field: 10 bytes | Its types would replace ours, or be copied into them. SQL's columns, the fuzzer and the digests all go through serde |
| the `revision` crate | a version for each struct, nested ones too: 2 or 3 bytes | A second derive and a second encoding on every stored or sent type |
| a version before each row | 1 byte | It does not reach nested types, calls or messages, and each needs a rule of its own |
| one version for each container, as in Kafka's protocol | nothing | Chosen |

None of the first three answers the harder question, which is how an old *entry* is to be run.

**Cost.** Nothing for a page, since the top byte of its length was free. One byte for a batch and for a task's work, and two for an entry and for a bag of messages.
Serde passes no context, so the version in force is a thread-local: it is set and restored for each call, message and page, and read once for each field that has `Since`. Its effect on the night was not measured apart.

**An entry runs wholly in its own format.** The first plan was only to decode its calls so. But replicas replay different suffixes of the log after an upgrade, so an old entry
must give the same bytes under new code: in the batches that it sends, in the answers that it saves, and in the size by which a part is folded or not. This is also what a rolling upgrade will need,
where the leader chooses the format that all can read.

**Sizes were the hidden part of the format.**

- A tree's leaves hold `4096 / size_of::<Row>()` rows, so a new column moves every later cut. Deltas and samples need equal cuts on all replicas. Cutting all trees anew at the first new entry would
  hold up each partition for as long as its tables are large. A fixed number of rows would change the memory of every table. So a checkpoint notes the number, and the test tells the author to pin it.
- The dedup table counted a refusal by its encoded size, which may differ between its insertion and its removal. It now counts the size without later fields.
- For the same reason, encoded values inside rows keep their bytes and say their format. Converting them on loading would have cost no byte, but changed their lengths.

**Old pages do not stay on disk.** A checkpoint could keep them for ever, and a release could then never know the oldest format in a folder. Now the first checkpoint after an upgrade is a full one.

**The fixture** replaces a digest of one short history, which said only that something had changed. It is cut from twelve simulated runs and one script, wherever a log shows a call, a message or a table for the first time.
With excerpts of 8 entries in the order found it took 415 kB. With 4 entries, and the smallest first, it takes 195 kB, shows 83 of 96 tables and calls, and is checked in 0.3 s.

**The trial.** A second build, of format 9, had a new column in tasks, in mailboxes and in every message, a new field in a partition message, and a new table.
Three stores of format 8 were killed with 32,738 of 80,000 tasks done, and the second build was started on their folders. The job ended and was verified, with its 159,987 files. Only the 256 running tasks ran again.
Old rows showed the defaults, and no replica logged a difference. Format 8 then refused the folders, and their hash stayed the same.

The mailboxes' column touched three files: the version, the table's declaration and the one procedure. A new fixture and the generated reference come with any such change. Written without its pin and its guard, it failed the test for each.
The trial also showed that `up` called a cluster up whose stores had all refused their folders. It now looks first.
