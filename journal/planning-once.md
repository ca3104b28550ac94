# A commit need not look up its inputs again

**Problem.** In shapes that [no placement helps](following-names.md), we had blamed messages. Call stacks of the kernel's benchmark showed that a third of the time was plans that looked up the same names once more, in cold trees.

| µs a task | all | the commit looks up its inputs again | deletions | the two plans of the start | messages about names |
| --- | --- | --- | --- | --- | --- |
| `all-to-all` | 146 | 29 | 16 | 19 | 23 |
| `monorepo` | 124 | 30 | | 28 | 25 |

The path cache exists to spare that. It failed in three ways.

- It hashed names to 16,384 marks. A busy partition gives up thousands of names while one task runs, so a read set of 50 names never held. It now keeps its last 65,536 invalidations in hash chains, by 32 bits.
- A read set ended whenever one of its loans was due to be noted as used. From format 14 on, a commit's check of its inputs notes nothing.
- After a deletion, a plan resolved every later path from the root. Only a directory's removal needs that.

**Lending ahead** also guessed badly. Three messages to one task counted as three readers, and a commit of sixteen files or six new directories was judged as if it had one name. Both are put right in format 14.
And the files that a *program* deletes now come with its walks, as those of a `sim` task did.

**Measured** in the kernel's benchmark, with 120,000 tasks. All eight runs of a row ran at once, on a busy machine, so that they share its noise. All but the first column have the new placement, which changes the messages only of `all-to-all`, by a third.

| µs a task, two runs | before | the path cache | and lending ahead | and borrowing sooner, which was dropped |
| --- | --- | --- | --- | --- |
| `skewed-shuffle` | 32, 34 | 31, 30 | 33, 39 | 36, 42 |
| `monorepo` | 122, 125 | 100, 103 | 95, 87 | 106, 95 |
| `all-to-all` | 128, 129 | 90, 80 | 81, 77 | 85, 92 |
| scattered deletions | 79, 85 | 80, 70 | 72, 82 | 89, 92 |
| 4,000 writers into 100 directories | 190, 216 | 159, 188 | 138, 126 | 152, 152 |
| `studio` | 64, 60 | 56, 63 | 70, 59 | 64, 67 |

The change to lending ahead does not alter the messages of `skewed-shuffle` or `studio`, so their spread shows the noise: a fifth. It saves the night 8% of its remote messages.

**What failed.**

- *Borrowing sooner.* A walk whose first name has been missed four times waited for that name's loan instead: one line in `begin_walk`. It saved up to 13% of the messages, and cost time, since its task is planned once more.
- *Loans only after seven misses*, instead of three, gave more messages in six shapes of eight.
- The benchmark had been running format 12. The first column still does.

**What stands in the way.** A third of what is left is `Tree::find`, at about a microsecond for each cold search. By the code, a foreign read needs about ten, and no step has more than two.
Sorting an entry's walks would not help, since their keys are far apart. Prefetching them as a group might save a tenth of the kernel's time, which is a twentieth of a store's. A shuffle's other half is the bytes of its paths, which are logged in the task, the report and each walk.
