# Cold rows, a group at a time

> This overturns two lines of [Tuning the kernel](kernel-cost.md): a finger and a search in strides do help. The aim was half the services' cost, and we got about an eighth.

**Problem.** The services and their assignments are 40% of what a task costs the stores: 45,000 to 49,000 instructions and 22 allocations. The profile is flat.
Searches of trees are 21% of the time, the allocator 13%, decoding 10% and assignments 9%. Much of the rest is where a load of a cold row lands.

**How it was measured.** `cargo bench -p tablestack-kernel` now also counts the making of assignments. The machine had 32 virtual cores and was shared, at a load of 100 to 500.
So the clock was the thread's CPU time. Even so two runs of one program differed by up to 15%, which hides any one change below.
For those, one process held all variants, and drew one at random for each entry. That repeats to within about 2 points, and is the method to use next time.
It left out small entries, and those that took four times the usual.

| change, on a night of 800,000 tasks | time, in three runs | kept |
| --- | --- | --- |
| [a finger](../crates/db/tables/src/tree/finger.rs) on each tree's last search | −4.6, −4.3, −3.9% | yes |
| [a search in strides](../crates/db/tables/src/tree/search.rs), in leaves of wide rows | −5.6, −5.8, −6.3% | yes |
| and in lists of children, together | −6.7, −8.2, −7.9% | yes |
| [warming](../crates/db/tables/src/warm.rs) sessions, leases and tasks for 24 calls at a time | −1.9, −2.9, −4.6% | yes |
| and the receivers of 48 messages, together | −5.7, −7.1, −8.1% | yes |
| and the next 16 ready tasks, together | −6.9, −6.6, −8.4% | no |
| and the names that all of those use, by binary searches side by side, together | −5.5, −6.1, −9.0% | no |

The last two are in `90cb663c`. Warming names halved the time of the lookups that followed, and itself took as long as it saved.
Some smaller changes were measured only together with the finger, as 8% fewer instructions: a page that is already unshared is edited without resetting anything,
names are compared eight bytes at a time, lists of paths are cut by `memchr`, and a cached directory's read set is copied once.

**All together**, in µs a task, before and after, run side by side. This was before workers had a reserve. All jobs but the night are from `bench/jobs`.

| job | before | after |
| --- | --- | --- |
| the night, 400,000 tasks | 20.3, 20.0, 18.9 | 18.3, 16.5, 16.3 |
| `ungrouped`, 300,000 | 22.2, 21.4, 21.8 | 20.3, 17.8, 20.1 |
| `long-names`, 300,000 | 27.7, 24.3, 25.1 | 24.1, 22.2, 22.3 |
| `stage-directories`, 300,000 | 47.3, 47.3, 43.0 | 41.5, 42.3, 41.5 |

A night of 50,000 tasks takes 47,300 instructions a task, against 49,300. No row or format has changed. A tree is 8 bytes larger, and a call has one more allocation.
The effect on whole stores was not measured. By the services' share it is about 5%.

**Tried, and not committed.** With mimalloc a short-lived block is mostly cold, since freed blocks are not the next to be given out. Thirty lines in front of it, with a stack of freed blocks
for each size and thread, took 26.1 and 26.5 µs against 28.1 and 28.2, and lost a third pair to noise. They need `unsafe`, which the workspace denies. So does a true prefetch, which is why we warm with ordinary loads.

**Not built.** A chunk as one blob, with each specification a slice of it. Decoding a chunk is only 3% of the time, and one unfinished task would keep its whole chunk in memory. Reports that are read in place:
their decoding is 7%, and a store does it once more to weigh the call. Assignments that are encoded straight from the rows: perhaps 4%.

**Wrong guess.** We expected a fifth from warming alone, by adding up the samples at cold loads. But on a busy machine the services run about one instruction a cycle, and much of that seems not to be waiting for memory.
Half the cost will take half the instructions, and no single place has a tenth of them.
