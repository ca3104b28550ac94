# What a program costs, against `xargs`

**Problem.** An `exec` task may take at most twice as long as its command does under `xargs -P`.
On a busy machine `bench/programs` gave from 0.4 to 5.9 times the time of `xargs`, and the worst with the fewest slots. A quiet one, with one slot
and `true`, gave these milliseconds a task, in three runs:

| | |
| --- | --- |
| `xargs`: fork, exec and wait | 1.02 to 1.11 |
| a task that does nothing: saving its result, and hearing of the next | 1.38 to 1.62 |
| an `exec` task, at `5d35746` | 3.42 to 3.55 |
| the same with its folder used again, at `119c3bc` | 3.09 to 3.14 |
| the same with the commit hidden behind other tasks | 1.72 to 1.74 |

So a task costs its program, about 0.65 ms of talk with its [keeper](keepers.md) and of sandbox, and a commit. **The commit alone is more than the target leaves**, so no
cheaper sandbox can meet it with one slot. With 4 slots a round trip takes 2.7 ms, since a worker has one exchange in flight and a report waits for
the one before. But `xargs` starts its programs one after another, and gets no faster than 0.6 ms each, so from there on we are within the target, and at 16 ahead.

| design | outcome |
| --- | --- |
| **Use the folder again** | Kept: 3.09 to 3.49 times `xargs` became 2.84 to 2.97. Under `strace`, on a busy disk that is mounted with `discard`, `rmdir` took 1.6 ms and `mkdir` 0.07. A rename with a listing takes 0.02. The keeper empties and renames the folder while the result is being saved, and makes a new one if the program has changed the folder itself |
| **Let leased tasks wait at the worker**, as Python's do | Kept, as `worker --programs`: 1.59 to 1.63 with one program at a time, and 0.64 to 0.71 with four. Each waiting task has a lease and a slot, so no promise changes. It is not the default, since long tasks would wait at one worker while another is idle |
| Send a worker tasks beyond its slots, to start as slots come free | Not built. It could gain no more than the last, and needs no flag. But a program would run before the tables show its lease, so capacity would no longer match what is assigned, and a task of higher priority could be overtaken |
| Open the folder and start the program in one request | Not built. It would save a part of the 0.65 ms, which cannot reach the target |
| Several exchanges in flight | Not built. It does nothing for one slot, and would make the night's batches smaller |

[Benchmarks](runs/one-machine.md#programs) has all the figures. The night runs none of this code. Nights of 1.5M tasks between those runs gave 157,820, 198,367 and 190,010 tasks a second
before, and 183,503, 173,781 and 171,309 after, with 35 to 36 µs of the workers' CPU a task in all six.

**A wrong guess.** We took the whole excess for the commit. Removing an empty folder, which looked free, was a tenth of a task on a quiet disk, and on a busy one took as long as a sync.
