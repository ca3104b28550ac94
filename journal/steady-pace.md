# Callers say what may gather, and all leaders log together

> Since then, [messages about names gather too](night-cost.md) if their sender is loaded.
> This replaces the timer of [gathering](gathering.md), and the one that [was to follow it](beat.md).

**Problem.** The timer followed bytes, so it was off wherever a task cost most: at 2,500 to 11,000 tasks a second, stores spent 370 to 1,240 µs on each. A fixed timer had slowed jobs that borrow names by a third.

**Options**, by reasoning.

- *Follow the number of calls.* One chain of instant tasks makes 500 calls a second, and must never wait. A partition of the bytes run gets 150, and should.
- *Follow the number of callers.* The bytes run may have one worker on a partition.
- *Let the caller say.* A worker knows how long its tasks take. Chosen.

**Choice.** An exchange may gather if the worker's latest tasks took over 50 ms on average. A thread that gets 80 such calls or deliveries a second logs them whenever the cluster's time is a multiple of 12.5 ms.
Ticks, heartbeats and receipts go at the same instants. A crowded worker sends 4 ms before one, since an earlier exchange would only hold up the reports after it.
All other calls pass, and so do messages about names and turns, and all messages of a thread whose calls mostly cannot wait.

**A wrong guess.** At first only calls counted as load. With 16 workers on 16 partitions, 40,000 tasks made 8,400 exchanges but 47,000 deliveries, and 14,500 of 15,600 entries were logged with the timer off.
The stores took 387 µs a task, against 357 before. Deliveries now count too. That has not been timed.

**Measured** in that first form, with [links on replica threads](own-links.md), side by side with `8255b81f`, one pair each. The machine had a load of 100 to 250 on 32 cores, and no paced run reached its pace.
Such a load makes batches large by itself, so these pairs show little.

| | store µs a task: before; after | tasks a second |
| --- | --- | --- |
| the night on 4 partitions, paced at 25,000 | 142; 138 | 11,600; 11,900 |
| the same at 15,000 | 152; 138 | 8,800; 9,200 |
| `monorepo` of 70,000 | 538; 638 | 2,090; 1,800 |
| later, at a load of 25 to 60: the night at 15,000, twice | 206; 190, and 183; 154 | 10,200; 11,400, and 13,200; 13,100 |
| likewise `monorepo` of 20,000, twice | 613; 580, and 605; 559 | 4,400; 4,670, and 4,610; 4,990 |
| one chain of 1,000 | 960; 700 | 860; 1,110 |

**The price.** Floods of tasks under 50 ms no longer gather, however many there are. In the night, a quarter of all entries were logged between two instants, for a submitter's call, an urgent exchange or a message about names.
