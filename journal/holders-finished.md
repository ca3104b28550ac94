# Finishing the holders

[Holders](holders.md) first landed with some risks that reading had found, and some missed targets. This page has what became of them.

## Risks

| risk | chosen | instead of | why |
| --- | --- | --- | --- |
| A writer invents a volume's name, and the holder keeps that file for ever | The holder deletes a file that it made in this run, if the owner has never known the name. Any other unknown file goes after a day | a ticket that the owner signs; asking the owner at the first `Put` | A ticket needs a key that writers cannot read from SQL. Asking adds a round trip to each new volume. The day lets an operator undo a mistaken restore |
| One stolen credential registers holders in all zones, and gets every copy | A credential is one live holder, and 64 in all | admission by an operator; counting a credential as a host | All 2,000 machines had shared one file, so none could be revoked alone. Counting it as a host protects nobody who shares a file |
| A reader is cut from all of a volume's holders | The owner's leader fetches the block, checked, over its own connection | a tunnel, as to stores | A holder says its own address. A tunnel would carry a client's raw bytes to any address that a holder's credential names |
| New holders stay empty | A copy moves if another holder has a fifth more of its disk free; two moves at a time for each owner | evening out the counts of volumes | Most of a night's volumes die within minutes, so moving them gains nothing. The successor is the one that a repair would choose, so the sets of holders stay few |

These were reasoned, and no rival was built. [Reserving room](bugs/full-disk-reruns-large-upload.md) and [zones](owners.md#what-was-wrong-at-first) are on other pages.
The fix for zones first counted a store's host by its address in the owner's map, which a new cluster's owners lack. Every local cluster with holders then called itself degraded. The kernel's tests had all passed.

## Speed

All was measured on one machine of 32 cores, at a load of 30 to 360. So only large differences of CPU time mean anything.

**Bulletins.** Each holder polled each owner. Now an owner tells partition 0 which holders have news, and the heartbeats pass that on. With 500 holders at rest, in one run each:

| cores | polling | bulletins |
| --- | --- | --- |
| three stores, which take 0.20 to 0.23 without any holder | 2.00 | 0.32 |
| the holders | 1.11 | 0.09 |

A read that waits for news was not built, since the owner would try it again after every entry.

**Uncopied blocks.** A block is sent from where it is, and received onto whole pages, from which the disk takes it. Copying fell from 17.5% of a holder's profile to 10%. The gain in all does not rise above the noise.
With 4,000 tasks on six holders, side by side, the holders took 4.32, 3.14 and 4.71 ms a task before, and 3.78, 3.38 and 4.42 after. Waking threads is now the largest part, at 17%.

**The stores' CPU a task** did not change in those runs: 5.0 to 6.2 ms before, and 4.6 to 6.3 after, at 150 to 200 tasks a second. 6,000 tasks opened only 286 volumes, so the calls about volumes are not the cause.

**Workers' CPU** had risen by 17% in a short `bench`. In the first 6 s of such a run, 45% of the workers' profile was the kernel clearing fresh pages. The likely cause is a cache and buffers that are touched for the first time. The higher p99 wait of that `bench` is still unexplained.

**A stuttering holder** of ten left 97% of the rate in the simulator, before any change, and 97% in two pairs of real runs, which were short of CPU. We expected to need earlier hedging, and built none. Readers now also pass over a holder that their process shuns.

**Small tasks beside a bytes run** had a p99 wait of 1.4 s, against 0.16 s alone, in one run at a load of 190. The target is twice. It needs a quiet machine.

## Other systems

`bench/object-stores` has [these results](../bench/results/object-stores.jsonl). The systems ran at different times, at loads of 32 to 279.
After a power cut, SeaweedFS served a file from before the last `sync`, and none of the 200 newer ones. We did not try its tool for rebuilding an index.
In a first run MinIO served none of them within 30 s after it had also lost a disk, and in the second 198. Only SeaweedFS's second run and Tablestack's had the check that the system is back.

`deploy/install holder` was tried once, in a Debian container with systemd: installing, a kill, a wrong credential and a removal all did what the manual says.
