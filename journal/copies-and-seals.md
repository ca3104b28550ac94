# A task reads a foreign file by a copy, under a seal

> Since then, the only reader of a file in a directory whose seal was broken [borrows it exclusively](intents.md). Later, [walks](walks.md) replaced all of this.

**Problem.** [Five shapes](other-shapes.md) ran at 38 to 49% of the night's rate. In each, nearly every name is used on another partition than its home, and each
use cost [a loan](borrowing-names.md): three records, a row on each side for two seconds, a claim, and about fifty lookups. In the kernel's
benchmark, `foreign-reads` took four times the night's instructions.

**Options.**

1. *A loan for each name.* The design until `8466c6c`, whose parent is the loser here.
2. *Lend a whole directory.* It may hold a million names, of which a reader wants three. Not built.
3. *Send the writer's names with its mail.* The writer does not know who reads what, and its home would still have to record each copy. Not built.
4. *Record the readers of a directory, instead of those of a name.* The home answers with a copy, which the task keeps in its own row. It changes
   no file there until the readers have given the directory's *seal* back. Two records, no row for the name, no return. Chosen.

Loans remain for all else, and are what a task falls back on, so the argument for progress is as it was. A name that a partition asks for
twice in a short while is borrowed, or one hot file would cost a lookup for every task.

**Measured**, `06566e4` against `c16e6a9`, which also [places writers by their outputs](placing-writers.md), and has shorter paths for a loan that nobody contests.
Each cell has the figure before, and then after. The first two columns are from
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

**A wrong guess.** We took the cost for that of reads, and copies alone gained `foreign-reads` only a tenth. [Its writes are foreign too](placing-writers.md).

We also suspected that a partition gives its workers away while its tasks fetch their inputs. Keeping them, a change of two lines, gained nothing
in three pairs of runs on the busy machine, and was not committed. A query showed the workers evenly shared as it was.
On separate machines [the same change was made after all](separate-machines.md), in `0110a95`, together with another.
