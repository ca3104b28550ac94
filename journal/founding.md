# Founding a cluster exactly once

**Problem.** A replica with an empty disk must not vote, since it may have forgotten a promise. A new
cluster has nothing but empty disks. Something has to tell the two apart, and must not be said twice.

**What failed.** We first put a token beside each log, which let its replica vote at once, and removed it after the first write. We had
reasoned about crashes, and not about copies. One store that came back from an image made between `--found` and its first start lost an acknowledged
file for good. `--found` also asked the other stores whether they served, which proves nothing when they do not answer.

**Options.** The choice rests on reasoning, on [scripted tests](../crates/testing/replication/tests/scenarios/bootstrap.rs), and on the simulator's `--old-disks`.

1. *No flag: a partition begins when all its replicas are empty.* Three lost disks would then begin it anew, silently.
2. *The same, for replicas that `--found` has marked.* Among six stores, three new machines with the flag in their scripts would still begin their partitions anew.
3. *A command that tells running stores to begin*, as in CockroachDB. Configuration management repeats commands too, and it needs the same test that all are empty.
4. *Every replica of every partition must say that it is new.* Chosen.

**How.** `--found` gives each log a random *folder id*. Such a replica starts as any does whose log is lost: suspect and incomplete. One store asks all
replicas for their ids, and puts them into version 2 of the map. The map is already made durable and passed round, so a crash at any moment of the founding is harmless.
The replicas then [rejoin](rejoining.md) as after a power cut. A founding log counts as whole only if the map names its folder, and only while no replica has an entry.
That never stops a founding: once there is an entry, a majority has been cleared for good.

So a folder that is founded again is a lost disk, and so is an image from before the first start. Two of either among three make a partition wait, and say why.

**The receipt.** If *every* store starts without its disk and with `--found`, nothing in the cluster can know better. That is no freak: it is the power cut after which
no disk is mounted. So `--found` leaves a receipt beside `store.toml`, off the data disk, and does nothing where it finds one. What is left is that all machines are
replaced at once, or all go back to their images. Then no disk has anything to lose.

**The price.** A new cluster needs all its stores, where a majority would do before. `--found` needs to write beside its file.

**A race that this uncovered.** The map partition's kernel learned of a map from outside only at its leader's next beat. A call before that made another map
with the same version. A new leader now logs its store's map first.
