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

## Three further steps

- **Slack.** Batches follow the time that an answer takes, so they shrink as holders get faster. Among other writers, a task's block may therefore wait for an eighth of the time that the task has worked, and 25 ms at most. A fixed wait would have halved the rate of short chains.
- **Long content.** From its fifth block on, even a lone writer's block waits for the batch ahead, as with `MSG_MORE`. The last block sends the batch off. A worker also lends a file of over 32 MiB a window of 40 blocks, for 16, while half of its buffers are free.
- **Fewer copies and files.** A piece is a slice of its block and a tail of a few bytes, so only the parity is new memory. A writer no longer opens further striped volumes under a backlog, since they would have the same holders. Neither was measured alone. The copy was about 0.3% of a real machine.

## Measured

`bench/wire-bytes` in six zones with an MTU of 60,000, on 12 cores of a very busy host, and the shape `bytes` with one seed. All runs were verified. The times moved by two to one between runs, so go by the counts, which are for one task.

| | packets | holders' syncs | volumes in all |
| --- | --- | --- | --- |
| 18 machines and 6,000 tasks, before | 60, 61 | 2.4 | 361, 359 |
| batches and [ranks](ranks.md) alone | 48, 50 | 2.1, 1.9 | 346, 359 |
| 12 machines, before | 59 | 4.4 | 311 |
| with all of this, the new frames, the new saves and the freed slots | 32 | 1.0 | 96 |
| the same without slack and without the rule for long content | 31 | 1.0 | 92 |
| 8 machines, tasks submitted at 1,000 a second: no slack; an eighth; a third | 31; 32; 31 | 1.6; 1.4; 1.4 | 60 |

Holders already shared syncs among the requests that had queued up, so syncs fall less than requests. Batches alone saved no CPU, since the old frames copied any request with several blocks twice more.
On saturated cores the batches are full anyway, and slack gains nothing.

| four files of 400 MB, one after another | seconds | syncs a file |
| --- | --- | --- |
| before | 4.6 | 1,944 |
| with the others' changes, and no rule for long content | 2.4 | 641 |
| with that rule | 2.3, 3.6, 2.6 | 492, 493, 483 |
| and a window of 32 | 2.9, 9.8 | 352, 269 |
| and a window of 48 | 2.1, 2.3 | 293, 296 |

A chain of 300 tasks with two files each took 3.6 s, and 3.5 s before, with nine syncs a task in both.
A lone `fs put` of 0.3, 3, 13 and 210 MB took 47, 52, 67 and 358 ms, and in a second run 71, 59, 75 and 352. Before, in turn with those, it took 54, 46, 63 and 370, and then 44, 54, 72 and 344. These are medians, and mostly the start of the process. So it has not gained, and may have lost 5 ms.

**On 24 real machines**, 80,000 tasks of the shape `bytes`, one run each. The hypervisor took 13 to 19% of the cores, so small differences are noise.

| | seconds | packets a task | sent for each byte | a task's ms, p99 |
| --- | --- | --- | --- | --- |
| `e2210dd9` | 31.0 | 48.8 | 1.70 | 2,203 |
| batches and ranks, with the new saves and the freed slots | 30.9 | 35.2 | 1.59 | 2,376 |
| and the new frames, and the three further steps but for the wider window | 23.3 | 33.5 | 1.57 | 1,455 |
| the same without slack | 27.6 | 34.1 | 1.56 | 1,724 |
| with slack, and a window of 40 | 24.5 | 33.1 | 1.58 | 1,293 |

The wider window so showed no gain for the whole job. It stays for the lone file above. Of the 33 packets, 21 are the bytes themselves.

## What was not the lever

- **The convoys' stall** was not looked for again. The story with the stuttering holder passed with batches at the first try.
- **Blocks that are sent again.** The real machines wrote 2.37 bytes to disk for each, where the layout and its padding need about 2.3. So repeats were 3% at most. Of the 1.63 bytes sent for each, 1.28 are parts and nearly all the rest is remote reading.
- **The stores.** No function of volumes or reviews is among the first 45 of their profile. At a few thousand tasks a second they pay for waking up.
- **Reads**, reasoned and not built. A file of one block already takes one request and no lookup. One file in sixteen has more blocks, and costs a lookup. A task's remote inputs mostly come from different machines, so they could seldom share a request.
