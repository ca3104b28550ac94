# Changing the number of replicas, and sharing few pairs

**Problem.** A cluster that began on one store kept one replica for ever, and `status` was content. One number also governed both a partition's replicas and a large file's copies, so five replicas meant five copies of every byte.

**Options** for going from three voters to five, in three zones.

| | result |
| --- | --- |
| add one voter at a time, as the planner already could | Four voters have two in one zone, and need three. That zone's loss stops the partition, as [in a move](joint-moves.md) |
| add both at once, with one majority | The model forks the log: two of the old three commit while the other and the two new ones elect |
| keep a move's joint step, and then add the fifth | By reasoning: two old voters are a quorum of that step, and miss a majority of the five |
| two learners, and then a majority of the three and a majority of the five | Chosen |

**Choice.** A `Resize` in the map lists the stores that join, or those that leave. It has a move's three steps, and `quorums.rs` counts it in the same way. From format 14 on it also refills a partition after an unsafe recovery.

- Shrinking first waits until the voters that stay have caught up. Five voters may have two empty disks. If those two stayed, they would be a majority of the new three, and pass for a loss.
- Three voters do not become four because only one store is free. They wait for two.
- A resize that is joint does not turn back. It has settled only if a majority of the new voters works, and the planner then replaces any that died.
- Large files' copies are a field of their own in the map, which follows the replicas until an operator sets it.
- `status` exits with 1 only for a cluster that began too small and whose operator has never chosen a number. Raising by itself was rejected, since it would triple the disk space unasked.

**Checks.** The model has every state of one to three and back, with three terms. Three to five and back has every state with one term, and only the nearest with two. `resizing.rs` kills zones and empties disks at nine moments of each partition's change. The simulator's `--resizes` does it under load, also with `--zones`.

**The first store's old folder** is a majority of its own configuration. While the others were down it served an old file, though only one disk of three was old.
Its machine can tell: a store that stops being a partition's only replica leaves that map in `FOLDER.grown`, beside its folder. A folder from before then starts only with a map from another store, at least as new.

| option | verdict |
| --- | --- |
| refuse to start, as [after a removal](bugs/older-folder-revives-a-removed-store.md) | An old disk beside two sound ones would need an operator |
| start from the map in the mark | If the whole cluster was being restored, the store would delete the replicas that have moved away since |
| **wait for another store's map** | chosen. A restore deletes the mark, as the log says |

**What remains** is an image of the whole disk, which takes the mark back too. That store, and a client that lists only it, then hold the same bytes and hear the same messages as after a power cut in a cluster that never grew, where it must serve.
So [no rule can tell](retired-stores.md#which-clients-can-be-misled). `GROWN=1` has the script of `retired-stores-revive` show it.

## Few pairs

With three replicas, any two stores that share a partition can stop it. A new cluster had consecutive stores for each partition, and then moved replicas apart by zone, which scattered them.
`init` now forms the fewest groups of stores that give equal shares (Cidon et al., 2013), and deals the partitions to those. A flag in `store.toml` says so, since every store computes the first map for itself.

| stores, zones | pairs that share a partition in use, before | in groups | all pairs |
| --- | --- | --- | --- |
| 6, 3 | 12 | 6 | 15 |
| 9, 5 | 29 | 9 | 36 |
| 12, 4 | 44 | 12 | 66 |
| 16, 4 | 67 | 32 | 120 |
| 32, 5 | 158 | 55 | 496 |

Later moves prefer a store that makes no new pair, but only among those with equal load, and no move is made for pairs alone. So a cluster that has grown has more.
The price is that a dead store's leaderships go to two or four peers, and its replicas are copied from those. That was not measured.
