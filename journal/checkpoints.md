# Checkpoints write only the pages that have changed

> Since then, a busy partition also takes one [about every 20 s](start-time.md), so that a start has little log to run. Its pages [stay packed](packed-pages.md) when it is loaded, and a replica that is sent one [asks only for the bytes that it lacks](catching-up.md).

**Problem.** A log cannot be kept for ever, and a restart must not run all of it. But a partition's tables grow through the night, most of
their rows are of finished tasks and never change again, and the disk is shared with the log, whose syncs every task waits for.

**Options.** Only this design was built, so it rests on reasoning. It is one of the reasons for [tables made of pages](tables.md). How often to checkpoint
(after 128 MiB of log) was not varied.

**Choice.** A checkpoint is a frozen image, written on another thread.

- It appends its changed pages to a new file, a *pack*. A pack that is less than half live is written again, which bounds the disk at a small multiple of the tables.
- Pages are compressed. `lz4` in blocks of 4 KiB took a night's packs from 52 MB to 29 (`e141d5e`).
- Checkpoints sync every 2 MiB, and tapes whenever 2 MiB is unsynced, so a log's sync never queues behind a heap of dirty pages.
- A shard's partitions share log files, so an idle partition would pin them all until its own checkpoint fell due. The log names such
  partitions, and they checkpoint early.

**Measured.** Checkpoints took [2.6 to 3.2 µs a task](threads-and-connections.md), of over 110. They have since come to [use the pages that patches have packed](store-cost.md).

**A wrong guess.** When nights fell to less than half their rate, we suspected checkpoints. [It was the disk](spare-log-files.md).
