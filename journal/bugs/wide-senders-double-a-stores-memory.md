# wide-senders-double-a-stores-memory

When 1,500 tasks each sent to 1,500 others, a store could take twice its memory limit.

**Who found it.** A model that tested very large jobs.

**How it showed.** Each sent 500 bytes to each, on 100 workers. The bug breaks N8, D3 of [the promises](../../checks/PROMISES.md). One run ended with:

    at a limit of 400 MiB the stores peaked at 705 706 722 MiB, with 210 tasks done

**Likely cause.** It was not traced. A guess is that each pair of partitions may have 16 MiB on its way, whatever the limit.

That guess was wrong. There were two causes.

- [Full bags lay 80 to a leaf](../toil.md), so all mail was always in use. With small leaves and a slower intake, the fullest store still peaked at 535 to 680 MiB in three runs of a release build.
- Samples of the memory then showed peaks of about 100 MiB every two seconds, on all stores at once. That is the interval of [deltas](../patches.md).

**Fix.** A partition sends no deltas while one of its stores is an eighth over its limit, and for eight seconds afterwards. Its followers run the log instead.

| the fullest store, on a debug build with a switch, at loads of 80 to 240 | MiB | tasks done in 25 s |
| --- | --- | --- |
| as before | 571, 631 | 271, 174 |
| with the fix | 493, 490, 498, 520, 504 | 411, 216, 210, 178, 189 |
| never any deltas | 507 | 433 |

So a store stays within 30% above a limit of 400 MiB, and in two runs of five passed the quarter that the manual calls normal. In a release build, 72 MiB of a store are mapped files, such as its own code.

**Cost.** After such a shortage, followers use as much CPU as their leader for eight seconds.

**Test.** `there_are_no_deltas_while_a_store_has_next_to_no_memory`.
