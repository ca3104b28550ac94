# Foreign files: copies under a seal, and writers placed by their outputs

**Problem.** Five shapes ran at 38 to 49% of the night's rate. In each, nearly every name is used on another partition than its home, and each
use cost [a loan](borrowing-names.md): three records, a row on each side for two seconds, a claim, and about fifty lookups. In the kernel's
benchmark, `foreign-reads` took four times the night's instructions.

**Options for reads.**

1. *A loan for each name.* The design until `8466c6c`, whose parent is the loser here.
2. *Lend a whole directory.* It may hold a million names, of which a reader wants three. Not built.
3. *Send the writer's names with its mail.* The writer does not know who reads what, and its home would still have to record each copy. Not built.
4. *Record the readers of a directory, instead of those of a name.* The home answers with a copy, which the task keeps in its own row. It changes
   no file there until the readers have given the directory's *seal* back. Two records, no row for the name, no return. Chosen.

Loans remain for all else, and are what a task falls back on, so the argument for progress is as it was. A name that a partition asks for
twice in a short while is borrowed, or one hot file would cost a lookup for every task.

**Options for placement.** Reads were now cheap and new names still dear, so a task should sit with its outputs rather than its inputs.

1. *By group, and then by a neighbour in the graph,* which usually wrote its inputs. The loser is `b83ddc0`.
2. *By the directory of its first output, for 2,048 writers;* in a directory that has spread, by the name's hash. `cbcdddb`.
3. *The same, for 512 writers.* Chosen.

| | 1 | 2 | 3 |
| --- | --- | --- | --- |
| night of 2M: messages that cross; the busiest partition over the mean | 11.5%; 1.17 | 7.6%; 1.25 | 9.3%; 1.19 |
| records a task in `stencil` | 9.8 | 2.8 | 2.8 |
| in `map-reduce` | 11.3 | 7.9 | 7.9 |
| in `publish-by-rename`, whose two names have one hash | 4.7 | 0.03 | 0.04 |

**Measured**, `06566e4` against `c16e6a9`, which also has shorter paths for a loan that nobody contests. The first two columns are from
`cargo bench -p tablestack-kernel`, and are counts: callgrind's on 60,000 tasks, and records on 300,000. The last is from `tablestack bench` with
300,000 tasks and 500 workers, in alternation. **The machine's load was 75 to 165**, so it is rough, and the rates of those runs say nothing.

| | thousands of instructions a task | records a task | store µs a task |
| --- | --- | --- | --- |
| `night` | 51, 46 | 0.99, 0.74 | 79, 71; again 78, 95 |
| `foreign-reads` | 209, 117 | 13.1, 11.6 | 157, 129; again 190, 146 |
| `stage-directories` | 242, 126 | 13.7, 11.8 | 194, 155; again 191, 157 |
| `map-reduce` | 202, 99 | 12.8, 7.9 | 165, 91 |
| `scatter-all` | 97, 51 | 3.7, 2.8 | 81, 66 |
| `gather-all` | 57, 32 | 2.9, 2.9 | 59, 46 |
| `stencil` | 123, 42 | 9.2, 2.8 | 114, 92 |
| `read-and-delete`, which breaks every seal | | 13.1, 14.6 | |

**The price.** To change or delete a file, its home must hear from every partition that has looked up *any* file of its directory in the
last 30 s. So one that is down holds up more than it did. New names never wait. A directory whose seal was broken goes by loans for good.

**A wrong guess.** We took the cost for that of reads, and copies alone gave `foreign-reads` a tenth. Its *writes* are foreign too. A task is placed
when a sender first mentions it, 100,000 lines before its own line tells its group or its outputs. That is still so, and its two new names
still cost two loans. A task could be moved when it is defined, leaving a row that forwards its mail. That was not built.

We also suspected that a partition gives its workers away while its tasks fetch their inputs. Keeping them, a change of two lines, gained nothing
in three pairs of runs on the busy machine, and was not committed. A query showed the workers evenly shared as it was.

**A commit of a million writes** is still one piece. Its plan finds rows by hash, and it copies its effects once. With 300,000 writes and as many
messages, the longest entry went from 535 to 244 ms in one pair of runs, and from 382 to 243 in another. To bound it, its rows would have to be
put in place over many entries and hidden until the last, from listings and snapshots too. That was not built either.

**Long names.** With 120 bytes alike at the start of each, the night took 132,000 instructions a task, since names were compared in a loop.
With `memcmp` for long ones it takes 57,000.
