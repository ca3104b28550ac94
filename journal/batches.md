# Blocks travel in batches

This replaces [the convoys](busy-holders.md#convoys-which-are-not-in).

**Problem.** Each block went alone to each of its holders. On 24 real machines a task cost 46 packets, nearly half of them bare acknowledgements, and the network's tunnel took 30% of the cores.
The night's files are log-normal, with a median of 43 kB. A task's two files come to 0.73 blocks with three copies and 1.3 with six parts, or ten requests. Each request is a packet, an answer, two acknowledgements, several wake-ups, and often a sync.

**The roofline.** 750 kB in batches of 4 MiB are 1.1 requests a task. The 1.28 bytes that must be sent for each are 16 packets of 60 kB, before any acknowledgement or read.

**Choice.** The blocks for one partition gather while the batch ahead is unanswered, for 40 ms at most. A batch gets one stretch of one volume, and one request to each holder. It is judged for lag, and sent again, as one.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| Where do blocks gather? | Before they have a place | for each file of a volume, as the convoys did | All six holders get the same batches, so a block waits once, and not for the slowest of six queues. Blocks that wait while a holder stalls go straight to the next volume. The whole copy is one write. The rules for lag stay in one place |
| When does a block wait? | Only if another writer's block was on its way in the last 200 ms | always | A chain of tasks, a task's second file and a lone `fs put` would each have paid a round trip and a sync |
| How large is a request? | One block's worth, except to the writer's own machine | the whole batch | A line calls its link slow when one frame takes 200 ms, and always admits one request |
| Who measures a holder's lag? | Only a holder whose share was at least a fifth as large | any that has answered | Two holders get copies of the small blocks, so the shares of one batch can differ a hundredfold |
| Is a piece's file dense? | No | pieces at their offsets divided by the width | Eight pieces and a sync cost 250 µs if they are submitted together, and 235 µs if they are dense. That is not worth a second layout |
| Which blocks have three copies? | Still those of up to 64 KiB | 16 or 128 KiB | Reasoned. At 16 KiB a task sends 13 kB less, and writes and frees 1.2 more pieces. At 128 KiB it sends 17 kB more, and has 0.7 fewer. Each pair costs about the same |

