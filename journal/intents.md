# A commit prepares its foreign names at their homes

> Since then, a task reads its inputs by [walks](walks.md). Intents still serve its outputs.

**Problem.** Jobs in which most commits need names from other partitions ran at a fraction of the night's rate. [Borrowing](borrowing-names.md) had been chosen by reasoning alone.
We wrote five more such jobs for `bench/jobs`. In each, ten layers of tasks read two files of random tasks of the layer before, and then:

| job | each task |
| --- | --- |
| `buckets` | writes into two of many directories of 500 files, which never spread |
| `inboxes` | does the same, and deletes what it read |
| `refiling` | does the same, and moves what it read into other such directories |
| `three-trees` | writes into a huge, a middling and a small directory |
| `fresh-trees` | writes into a tree six deep that racing tasks make, with eight files to a leaf |

The kernel's benchmark now takes `PARTITIONS`, and counts messages by kind and the most rows of each table. With 48 partitions it showed three causes.

1. **A file that is read and then removed cost seven messages, and stayed on loan for two seconds after it was gone.** Its reader got a shared loan, had to return that to ask for an exclusive one,
   and then kept the row of a name that no longer existed. That is a row on each side for each file of the last two seconds.
2. **Each partition borrows each directory that it passes, for thirty seconds.** With small directories and many partitions, that is a loan for nearly every file: four for each task of `fresh-trees`.
3. **A new name cost a loan,** with a row for the loan and one for its lock request, each written three times and looked up some twenty.

We had suspected recalls of directories that racing tasks make. They are 0.25 messages of 21.5 in `fresh-trees`, and 0.01 in most of the others.

**Options.**

1. *Borrowing as it was.*
2. *Borrowing, mended.* In a directory whose files change, a file's only reader gets it exclusively at once. A removed name goes home with its commit. When a partition has over 8,192 loans,
   a directory that was used only once goes back after two seconds.
3. *Those mends, and intents.* A commit asks each name's home to prepare it. The home grants or denies at once, the commit keeps the answers in its own row, and the new rows go home in one-way messages.
   A commit that is denied borrows, so progress rests on wound-wait as before. Chosen.

Intents save no message and no round trip: `Prepare`, `Prepared` and `Return` stand where `Borrow`, `Lend` and `Return` stood. They save the bookkeeping.

**Measured** in the kernel's benchmark, with 48 partitions and 60,000 tasks. Each cell has options 1, 2 and 3. The instructions are callgrind's, and include the benchmark's idle entries.
The other columns are with `HOP_MS=50`. Options 1 and 2 were switches in the code of `b7f9618`. Option 2 alone is `80bf2f2`, and option 3 is `ca6b851`.

| | thousands of instructions a task | partition messages a task | most loans, in thousands |
| --- | --- | --- | --- |
| `night` | 60, 60, 58 | 1.26, 1.26, 1.33 | 10, 9, 6 |
| `buckets` | 141, 141, 122 | 11.7, 11.7, 11.8 | 16, 16, 11 |
| `inboxes` | 239, 195, 174 | 22.2, 17.3, 17.3 | 86, 24, 20 |
| `refiling` | 303, 255, 218 | 26.0, 21.2, 21.2 | 100, 40, 37 |
| `three-trees` | 191, 191, 180 | 14.1, 14.1, 14.1 | 58, 58, 55 |
| `fresh-trees` | 307, 307, 293 | 22.8, 22.9, 22.9 | 291, 289, 288 |

With 400,000 tasks and no delay, the loans of `inboxes` fell from 781,000 to 131,000. Directories go back early only in a larger run: in `fresh-trees` with 200,000 tasks the loans fell from 918,000 to 492,000,
for 14% more requests and a run 6% longer.

On real stores: 200,000 tasks, 6 stores, 48 partitions and 500 workers on 16 cores, with data in memory, in alternation, and every run verified. **The machine was shared, at a load of 90 to 380**, so these are rough.
It had no netem, so none has a delay. The later figures are of `a7cd634`, or where there is one run, of `a8a905d`, which also has cheaper TLS and lets calls gather.

| | thousands of tasks a second: before | after | store µs a task: before | after |
| --- | --- | --- | --- | --- |
| `night` | 73, 66, 76 | 81, 59, 75 | 84, 81, 81 | 90, 85, 86 |
| `buckets` | 36, 44, 33 | 45, 44, 48 | 246, 225, 265 | 202, 205, 192 |
| `inboxes` | 19, 19, 31 | 22, 42, 34 | 383, 425, 262 | 349, 238, 225 |
| `refiling` | 25 | 28 | 353 | 286 |
| `three-trees` | 27 | 31 | 302 | 271 |
| `fresh-trees` | 16, 22, 29 | 23, 25, 31 | 497, 373, 348 | 383, 326, 335 |

The night's 5 µs are not explained: its instructions in the kernel fell. None of these runs was long enough to show the memory, or the elections that were seen on separate machines.

**A first version was slower with delay.** A denied commit gave all its intents back and then borrowed, and a commit that also missed other rows fetched those before it prepared. One such commit in a layer delays the next layer:
with hops of 50 ms `refiling` took 11% longer, and the night 6%. Now the home takes a denied request as one for a loan, the other intents become loans, and a commit that misses anything else borrows all that it misses.
All six jobs take as long as with loans, within 0.3%.

**The rule.** A task's commit prepares the last name of each path that it changes. All else is borrowed: directories on the way, contested names, clients' calls, commits of 64 names or more, and commits whose files
will be read on the same partition or lent ahead, for which a loan that outlasts the commit saves messages.

**Not built.**

- *Intents that wait at the home.* They would need their own wounding, and a second argument for progress.
- *Intents that leave the old row in place.* A snapshot would have to hide rows by what is in transit. As it is, a node is in exactly one place, and the views only had to learn two more places.
- *A commit of a million effects in steps.* Intents do not give that yet: the plan, the validation of reads and the mail are each [one piece](large-transactions.md). It would take intents that carry the new row to the home,
  also to the commit's own partition, directories that stay locked there against local transactions, and views that judge each intent by its coordinator's row.

**What is left.** Such a task still costs twelve to twenty-three partition messages, against the night's one, and two to four times its CPU. So only `buckets` always ran at over half the night's rate.
In `fresh-trees` about half of the messages fetch directories and their read locks, a level at a time. In a profile of `inboxes`, the socket threads took 40% of the stores' CPU, and the file service with all tables 17%.

The tasks that are parked for their inputs are counted afresh at each tick, so that a partition that is down does not stop all starts. While names are merely slow, that lets more of them in at every tick.
We did not see this do harm, and left it.
