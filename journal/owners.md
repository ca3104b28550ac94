# What an owner keeps about volumes

**Problem.** With [holders](holders.md), a work partition must say what its volumes contain, place them, and mend them. The real night has 80M blocks, 450,000 volumes and 2,000 holders.
So no call may walk all volumes, and the owner's work must fit well within 300 µs of store CPU a task.

## Choices

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| How does a holder learn what to free? | A log of the last minute's changes, and one page of the holder's files in each review | the holder's whole list each second | Three stores with 10 TB would each list 160,000 files a second. The pages alone are enough to be right, so the log may be lost |
| How is a move kept? | No move is kept. A closed volume has all its holdings until enough are whole, and then drops the rest | the states *filling*, *whole* and *leaving*, with a successor for each leaver | One rule covers death, drains, offers, a holder's return and a volume that opened on two holders |
| Who is a store's holder? | The store's number, for life | the hash of a key in its folder | An upgrade must name a replica that is down. An empty disk is then only a very old one |
| Where is a block's row? | Under the address that a blob has, with the volume's serial number as its segment | a new key | Format 11's table of blocks needs no conversion |
| Is a volume's list paged? | No | pages within a volume | Alignment bounds a new volume at 16,384 blocks |
| What does a reader with silent holders wait for? | [The holders in its hint](../crates/os/scheduler/src/attempts/waits.rs), which every partition can look up | one table of waits for all missing bytes | It needs no attempt in vain. The tables for partitions that are down and for stranded small files remain, so there are now three mechanisms, and not one |

These were reasoned. No rival was built.

## What was wrong at first

- **Uneven rings.** A volume began at the first holder after a random point. Of 20,000 volumes on 2,000 holders, one holder got 109 copies against a mean of 30, since gaps on a ring vary as much as their mean.
  The search now skips up to 63 holders first. The test's bound of 90 holds.
- **Stores for a third zone.** Holders in two zones drew in a store for a third, which would have sent a copy of every volume through the stores. A store is now taken only for a second zone, or a further host.
- **An outage that never ended.** Nobody was declared dead while a tenth of the holders were silent. The simulator lost three holders for good, and their volumes were never mended. An outage now only triples the wait.
- **One store left.** After an unsafe recovery to a single store, a new volume still needed two holders, so no large file could be written. A cluster now wants no more copies than it has holders.
- **One zone.** A volume that opened while the other zones were down or shunned kept all its copies in one zone for good. The first fix counted it as unsettled only if the *stores* had several zones.
  That left four holes: zones that only holders have, copies on one host, a zone that appears or changes later, and a zone so small that 48 neighbours on a ring miss it. Owners now count the zones and hosts of all active stores and holders, look at every volume when that count changes, and index holders by zone and host.
- **Readers kept their slots.** The scheduler knew only of partitions that were down. A task whose holder was down had to fail once on each partition.

## Cost

`cargo bench -p tablestack-kernel --bench volumes`: one run on a busy machine, with 1.24M files of one block and 2,000 holders, on one replica.

| | in a blob | in a volume |
| --- | --- | --- |
| writing a file | 1.03 µs | 1.85 µs, with its share of 40 µs to open a volume |
| deleting it | 0.73 µs | 1.05 µs |
| its packed rows | 15 bytes | 62 bytes |

A heartbeat takes 1.8 µs. A review takes 3.3 µs at rest, and 83 µs for a holder's first, with about ten volumes.
The files' names and checksums are regular, so real rows pack less well. Raft, sockets and TLS are not counted, and cost far more than these procedures.

## Not built

- A hint covers a file's first block. A reader that misses a later block is found out only by trying.

## When old volumes move

Old volumes move to a holder that has a fifth more of its disk free than their own holders have.

## How it works in format 12

A file's row has a *hint*, the place and holders of its first block, so most reads need no lookup. Partition 0 hears the holders' heartbeats, tells the owners of changes, and tells each holder which owners to ask for a review.
Volumes are [placed](../crates/db/engine/src/holders/placement.rs) on few sets of holders (Cidon et al., 2013), and on stores only where the separate holders do not suffice. [disks.md](../docs/disks.md) tells how damage is mended, and what a full disk does.
