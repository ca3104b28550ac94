# A file that every machine reads

**Problem.** All the volumes of a file have their whole copy on the writer's machine, and their pieces on the same five neighbours. So 32 machines that read it at once took 10.5 times as long as one.

**Choice.** A holder tells a reader when a block is asked for a fourth time in ten seconds. That reader takes the rest of the file from its *sharers*: up to 256 holders, block n from the nth.
A sharer fetches each of its blocks once, and keeps it in memory while it is asked for. So every machine sends about what it receives.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| Who notices the crowd? | The holder that is asked | the scheduler, by its leases | Mounts, `fs get` and functions have no declared inputs, and a partition sees only its own tasks |
| Who passes a block on? | A holder that follows from the block's number | a tree of earlier readers | Nobody tracks who has what, a dead sharer costs only its share, and workers need no port |
| Do readers start at different places? | No | a rotated order | Programs read in order. Sixteen blocks in a window are on sixteen sharers, and the readers drift apart by themselves |
| How does a sharer find the block? | It asks the owner, by upload and number | trusting the reader's holders | It then has all the usual ways to a block, and connects to no address that a client names |
| What if a sharer waits for the block? | It tells progress | a longer patience | Readers that gave up would crowd the source further, while a paused sharer is still left within a second |

These were reasoned. No rival was built.

## Measured

`bench/wire-bytes --machines 32 --mbit-s 200 --read-by-all MIB`, a release build, folders in memory, one run each. Every reader compared its bytes.

| | MiB | one reader, s | all readers, by one's time | the busiest machine sent, in files |
| --- | --- | --- | --- | --- |
| stripes alone | 200 | 8.5 | 10.5 | 10.7 |
| with sharers | 400 | 17.0 | 1.96 | 1.18 |
| with sharers, a later debug build | 200 | 7.4 | 2.73 | 1.41 |

Each reader's first window comes from the source, which weighs more in a short file. No link is the limit after that. What is left is probably the window: 32 readers that keep step have only 16 sharers at work.
A file of 2 GB was not run, since 32 readers of it are more than the eight cores could carry.

## Left

- Beyond 256 machines each sharer serves more than it receives: 2,000 machines should take about eight times one reader's time. A second level of sharers would mend that.
- A file of up to 17 blocks is never shared.
- A reader that comes over ten seconds after the others fetches from the source again.
