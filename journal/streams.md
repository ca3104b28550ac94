# What crosses partitions goes by numbered streams

**Problem.** At least 5% of the night's tasks have an effect on another partition. DBOS's prototype is reported to have lost half its throughput when 0.1% of its transactions crossed,
because each of those locked every partition.

**Options.** The choice is the starting design's, and rests on reasoning. No other was built.

1. *One transaction on several partitions,* as in that prototype. Each then waits for the others, and one that is down stops them.
2. *An outbox.* A message, or the news that a task is done, cannot be refused. So it is a row that is written in the sender's own transaction, and is delivered afterwards. Each pair of
   partitions has one numbered stream, and the receiver saves the number with the effects, so it drops repeats. A partition that is down delays only its own streams. Chosen.

What *can* be refused, a name, was to go by two-phase commit on the same streams. It is [borrowed](borrowing-names.md) instead.

**Measured** at `fdb65f0`: with all of the night's mail and renames sent to other groups, so that 78 to 79% of its messages crossed, it kept [83 to 95% of its rate](runs/shapes.md#shapes).
A hop of a chain takes 2.5 to 2.8 ms across partitions, and 1.2 to 1.3 within one.

**The price.** Streams join every pair of partitions, so [more partitions make smaller batches](thousand-nodes.md#partitions).

**What failed.** Two leaders that were cut off from each other, and each had its majority, passed nothing. Streams now [go round such a cut](partial-cuts.md).

## How it works in format 12

No partition ever waits for another. What one has to tell another is a *partition message*, which the sender writes into an outbox in its
own transaction (a *transactional outbox*). A *stream* then delivers these messages once and in order, in numbered *batches*. The protocol is go-back-N:
the receiver drops repeats and whatever follows a gap, and a sender in doubt goes back to the last batch that was acknowledged.
A partition message of over 64 KiB travels in *fragments*, and takes effect with the last.
A receiver that wants a batch which its sender has dropped has gone back in time. The partitions are then [*out of step*](../crates/db/engine/src/builtin/step.rs), and serve nothing.
