# A leader fetches its tasks' foreign inputs

**Problem.** A lease brought along only those small inputs that its own partition had written. For each of the others the worker made a request, mostly for one file of a few hundred bytes.
In a profile of `skewed-shuffle` the socket threads had a third of the stores' time, and a task cost the workers three times what it does in the night.

**Options.** Only the last was built.

1. *The bytes travel with the walk's answer.* That answer is logged, so each input would be saved three more times.
2. *A store's replica threads share their latest blobs.* It needs no message, but serves only the partitions of which the store has a replica: all on three stores, and a fifth on sixteen.
3. *The leader asks the other leaders*, once for each entry and partition, outside the log. They answer from the blobs that they keep for their own pushes.

**How it works.** The code is in [`enclosures.rs`](../crates/db/replica/src/leader/enclosures.rs) and [`pushes.rs`](../crates/db/replica/src/leader/pushes.rs). No service knows of it, so programs and functions gain as `sim` tasks do.

- A push that misses a foreign input is dropped, and made anew from the rows when the answers are in. Later news for that worker joins it, since a gap would make the worker ask again.
- Nothing depends on an answer. After 150 ms the push goes without, and the worker fetches as before. That partition is then sent empty requests, and is not waited for until it answers one in time.
- An extent that is wanted again later is not fetched again. Such a file has many readers, as the night's references do, and the workers' caches have it. A table of 8,192 checksums remembers them.
- The asker checks each checksum, so a late or misdirected answer is harmless.
- The two messages are new, so they are sent only in format 14. Nothing stored changes.

**Not covered.** A blob that is older than 10 s, or than its leader's last 32 MiB, is fetched by the worker. So are the inputs of a task that is long enough to have sections, but those already go many to a request.

**Measured** with a switch in one build: three stores on tmpfs, 1,000 workers, 300,000 tasks (the night has 600,000), one verified run each. The machine's load was over 120, so the rates are rough. Each cell has before and after.

| | store µs a task | worker µs a task | thousand tasks a second |
| --- | --- | --- | --- |
| `skewed-shuffle` | 116, 105 | 60, 31 | 31, 47 |
| `read-and-delete` | 93, 89 | 50, 33 | 27, 26 |
| `night` | 62, 56 | 29, 30 | 38, 48 |

That build kept the fetched bytes in a hash map, and the product has a B-tree. At a load of 170 to 200 the latter took 128 and 45 µs for `skewed-shuffle`, with no control beside it. No run was made on a quiet machine.

The night reads few foreign files, so its difference is probably noise. The ratio of the stores' time to the workers' cannot judge this change, since it takes more from the workers.

**Deltas** may now be sixteen times as large as their calls, instead of four. That had [halved a collapsing job's time](thrashing.md). It changed nothing in the two shapes above (106 and 87 µs), and no run was seen to give deltas up. So it is not shown that followers keep taking them in every shape.
