# The bad night on a thousand nodes

**Problem.** The first [bad night](bad-night.md) on machines ran for 300 s at 49,400 tasks a second, on nine stores of 8 cores in five zones, with five replicas.
All results were right. But it ended 64% late, with stalls of 16 and 27 s, 4,474 reruns on live workers, 688 checkpoints sent and 450 elections.

After the drain and the cut, stores 2 and 5 held every partition. With store 3 away too, most commits needed all three voters that were left. Store 5 lost a fifth of its CPU to its hypervisor, and its disk ran short.

## Causes and changes

| what the logs show | cause | change |
| --- | --- | --- |
| Store 5's user time went from 1.2 to 5 cores when its disk ran short, at half the work. Its beats were 1.2 to 1.5 s late, and partitions that needed it lost their leaders | Any shortage made it [pack all tables](packed-pages.md) again and again, since one of disk could hide one of memory | A replica thread is told of both, and packs only for memory |
| A thread of store 8 or 3 answered nothing for 4 to 26 s after it had installed a checkpoint, and took a whole core. Its other partitions stalled too | Probably this: an entry that unpacks over 4 MiB packs as much again. In cold tables that is just what the next entry needs. A new leader's tables are as cold, from deltas | An entry may unpack a 32nd of the store's room first |
| Store 5 was sent 290 checkpoints | Short of disk, it refused committed blobs. A busy partition has always committed some since its checkpoint. And being behind was enough to be sent another | It takes the blobs that were logged during a shortage, unless its own is severe. It is sent a checkpoint only if it does not advance |
| 147 transfers ended with "the connection was closed", a second apart | The last leader was still sending. The new one wrote a fresh checkpoint for each try | The second stream waits for the first, and then ends |
| Stores 4 and 9 called themselves slow by 0.3 to 0.9 s, and gave all to store 2 | A late commit counted against the leader, though it waited for the slowest follower. With three live replicas the two are the same | An entry counts only until it is on the leader's disk and one follower's |
| Leaderships went from 4 to 2 and back within seconds | A store that has just given up its leaderships looks quick | While it is marked slow, it takes over only from a store that is a second late |
| From the cut on, store 2 led 8 of the 18 busy partitions, and later 15 | No leaders were evened out while a store was silent, which lasts until `--dead-after` | They are once it is excused, after 10 s |

## Measured

Each rule of the replicas and the planner has a scenario. The waiting stream has none of its own.

The long stalls were **not reproduced**. Three stores on eight cores ran 2.4M tasks at 48,000 a second, in two partitions, while one came back empty and another was killed. This is one pair, on tmpfs, which differs only in what an entry may unpack.

| | 4 MiB | a 32nd of the room |
| --- | --- | --- |
| polls of over 60 ms | 32 | 6 |
| the longest | 294 ms | 104 ms |
| the night's end | 59.6 s | 57.5 s |

At 16,000 tasks a second the entries were too small for any long poll. The other changes' gains have not been measured.

## Not done

- **Repair does not yield.** Twelve copies of 500 MB ran at once, at 15 to 40 MB/s each, far under `--catch-up-rate`. Their receivers' syncs rose to 60 to 250 ms, so those gave their leaderships to the one store that received nothing. We do not know whether the disk, the link or the CPU was the limit.
- A transfer for slowness goes to the first quick store in the map, however much that leads already.
- A leader steps down when a follower that it needs is 0.75 s late, though no other leader could do better. That follower then refuses pre-votes for 15 of its beats, however long those take. This fits the 11 s without a leader at 249 s.
- Catching up shares its link, and its thread, with other partitions' heartbeats.
- A store that is alone in its zone holds every partition, so its disk fills first.
