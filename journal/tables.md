# Tables: rows in sorted copy-on-write pages, and no index to rebuild

> Since then, pages can be [packed](packed-pages.md), and [evicted to the disk](rows-beyond-memory.md).

**Problem.** A query each second and every checkpoint need an image of a partition, without pausing it.
A replica restored from a checkpoint must then behave exactly like one that never stopped. And a task
with its two files has 600 bytes.

**Options**, weighed by reasoning and by the [spike](engine.md), which found `BTreeMap`s three times as
dear as pages of rows with dense numbers.

1. *Dense pages, with hash indexes beside them that are rebuilt after a restore.* The starting design.
   But a frozen image then has no index, so a query for one path must scan; listing a directory in
   pages needs an order; and every index is a place where a restored replica can come to differ.
2. *A persistent map from a library.* Cheap to freeze, but a checkpoint cannot tell which parts changed.
3. *Rows in the leaves of a shallow B-tree, each leaf a copy-on-write page.* The table is its own index.

**Choice.** Dense pages (`Array`) for task rows, which are the hottest and have numbers anyway, and 3
(`Tree`) for everything else. An image is a `clone()` of the same type, so every read works on it. A
directory's names are neighbours, and new directories have rising inodes, so writes dirty few pages.

A task is looked up [by its worker](worker-lookups.md) through a chain, and by its id through an index. In hash order, each submission
would dirty every page of it. So it is sorted by hash only within runs of 4,096 task numbers, and a
lookup probes each run: 150 probes for a partition's share of 10M tasks, and 8 bytes a task.
