# The fuzzer: values made up through serde

**Problem.** Our clients are honest, so the simulator and the trials never send what a hostile one would. Three property tests
sent random bytes, but seldom got a task running, knew no roles, and measured no cost. [The manual](../docs/fuzzing.md) says what is checked now.

**How to make up a call.**

- *Raw bytes*, decoded as a call. It needs no upkeep, but few bytes decode, and those name no lease that exists. Only `wire` does this.
- *A generator by hand.* A spike did that, but it names every field, and the protocol was changing by the hour.
- *`derive(Arbitrary)`* needs an attribute on every type, and more to keep numbers and names few enough to meet.
- *A serde `Deserializer` that invents.* This is what we did. It knows each field's name and type, so a few lines give small domains, and
  new fields need none. With a little aiming, 600 random samples reached 92% of the kernel's lines, before any guidance by coverage.

An input is cut into steps at separator bytes, so that a mutation changes one call and not all that follow.

**Bounds.** Memory is counted by the allocator, and so is the same in every run: 1 MiB and the weight that the store derives.
Time is the thread's own, and loose: half a second, and 50 ns for each byte of weight. The first bound gave each call only its own weight, which was wrong
twice. A list that doubles is paid for by the earlier calls of its entry, and the end of an entry resumes calls that were weighed long before.

**The checks can fail.** Four planted bugs are found by a test. When four procedures were given too weak a right by hand, each was found within the first six samples.

**Speed.** Tracing comparisons and libFuzzer's entropic schedule took over half of the time. Without them `calls` went from 6 inputs a second to about 16, though the machine's load varied too.

## A long run

It lasted 1,060 s on six cores of a loaded machine, from the inputs of a few shorter runs, and found nothing new.
An input of `calls` has up to 1,000 steps, and one of `requests` up to 250.

| target | inputs run | edges reached | inputs kept |
| --- | --- | --- | --- |
| `calls`, on two cores | 34,452 | 35,798 | 4,042 |
| `requests` | 37,410 | 31,007 | 4,508 |
| `job_file` | 222,991 | 8,093 | 1,913 |
| `disk` | 68,946 | 7,404 | 697 |
| `wire` | 12,718,919 | 11,692 | 8,978 |

The inputs of `calls` reach 93.6% of the kernel's lines. The largest gap is a forced partition's, which `calls` leaves to `requests` and the simulator.
Every target was still finding new edges, so a run of hours is worth making. [What the first runs found](bugs.md#found-by-the-fuzzers) came from random samples, within minutes.

## Seen, and not mended

- A path of 2,000 parts that lies on another partition is borrowed one part at a time, in 2,000 round trips.
- By reading: an upload is announced as linked by one partition, and may be freed by another. If the second overtakes the first, and a late copy of a block falls between them, that block is never freed. That has been mended since: see `a_block_that_comes_between_an_uploads_deletion_and_its_link_is_freed` among the kernel's scenarios.
