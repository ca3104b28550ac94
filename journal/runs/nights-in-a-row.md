# Nights in a row, with nothing removed

**Question.** Does a cluster stay as fast, and within its memory, as its history grows? No write may wait 2 s, no task may run again, and a store must stay within a quarter above its limit.
The median of the last ten small nights must be within a quarter of the first ten's.

**Method.** A release build of `ae769f58` ran three stores and 2,000 workers on eight cores, with the folders in memory. Each night had a seed of its own, and went through `bench/nights`, but for the one that waited, which went through `submit`.
Beside them sixteen programs slept, and 32 mailboxes each got ten writes a second. The nights were not verified.

The machine had a load of 85 to 240 on 32 cores, so the cluster was given a high priority. Without that, one try had 39 reruns in its fourteenth night, at a load of 318, and another lost thousands of tasks in its first.

## Thirty of 250,000 tasks, under 800M

File bytes were at 1/1000, and the folders came to 23 GB.

| | first ten | second ten | last ten |
| --- | --- | --- | --- |
| median seconds | 7.1 | 7.0 | 7.5 |
| the slowest night | 10.4 | 19.4 | 18.5 |
| longest write, s | 0.8 | 1.3 | 1.0 |
| a store's peak, MiB | 827 | 830 | 803 |
| reruns; changes of leader | 0; 0 | 0; 0 | 0; 0 |

**All four conditions hold.** The first night, which fits in memory, took 4.0 s. Four later ones took 12 to 19 s, with up to twice the usual CPU time, and were not traced.

## Three of six million, under 1500M

Forty million each would not have fitted in the machine's memory. Files were also cut to under ten bytes.

| | seconds | store CPU a task, µs | longest write, s | peak MiB | reruns |
| --- | --- | --- | --- | --- | --- |
| the first | 52 | 45 | 0.8 | 1,310 | 0 |
| the second, saved whole behind one task | 167 | 160 | **9.4** | 1,703 | **15,960** |
| the third | 51 | 50 | 0.6 | 1,423 | 0 |
| one like the second, on an empty cluster of `80e0925b` | 155 | 144 | **3.1** | 1,736 | 0 |

No leader changed, and no program ran again. **The night that waits misses two conditions**, and is the known issue [`released-night-stalls-tight-stores`](../bugs/open/released-night-stalls-tight-stores.md).
