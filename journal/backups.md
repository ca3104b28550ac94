# A backup is one global snapshot, and a restore is one imposed map

**Problem.** The only backup was a copy of every stopped folder. It stopped the cluster, copied each byte three times, and went back only onto the same stores, in the same history.
Clients that ran on then mixed two times unseen ([restores](restores.md)).

## Taking it

SQL already has the cut. The new part is that bytes are copied for hours after it, while the night deletes files.

| to keep the bytes | built | why not |
| --- | --- | --- |
| stores skip freeing their blob logs, and owners give no verdicts | no | A replica that moves, or a volume that is mended, carries only what rows name. The backup could not tell those bytes from lost ones |
| copy, take a new cut, copy what is new, until nothing is missing | no | Under a night with temporary files it need never end |
| the partition puts off the frees themselves | yes | Chosen. No store or holder knows of backups |

A pin first covers everything. Once the snapshot is taken it is narrowed to the snapshot's last blob and volume, so files that are both written and deleted during the backup give their room back at once.
The first version pinned and read blocks by upload and number. That was wrong as soon as a file could be lengthened, which passes blocks from one upload to another. Only a block's place lasts.

Pages have no lasting names, so a later backup knows them by their hashes. The stores send all pages each time. Sending only unknown ones would need the hashes on the store, and rows are a small part of a night.
Blobs and blocks are known by their extents, which one history never uses twice. So a folder refuses the backup of another history.

A later backup reads back what it reuses, and copies again what is damaged. Without that, rot in the first backup would pass into all later ones. `--quick` skips it.

## Restoring it

| | built | why not |
| --- | --- | --- |
| through the log: pages into a table, blobs as entries, and a last call that swaps the tables | no | Rows hold blobs' addresses, also inside encoded messages, so blobs must return to their old addresses. Checkpoints, freeing and catching up all take for granted that an entry's blobs lie above all earlier ones. It would have run in the simulator |
| each replica is sent a checkpoint of a high term, as if it had fallen behind | no | If only a minority has installed it, the others elect a leader whose log is shorter than what that minority has committed |
| a command on each stopped store's machine | no | Every machine needs the whole backup, and holders have no ids before they join |
| stores stage their replicas, and one logged call imposes a map | yes | Chosen |

Stores already ignore each other while their maps differ by an imposition, and the map already spreads by gossip and is durable before it is used. So the commit needed no new protocol.
The switch is made at a store's start, by renaming folders. A running store therefore replaces itself with `exec`, and a crash takes the same path.

The number of partitions cannot change, since ids and hashes name partitions.

## Trials

All used development builds, with folders in memory, at a load of 70 to 200. A night of 300,000 tasks ran on three stores, alternately alone and with backups back to back, 14 to 20 of them.

| pair | tasks a second, alone | with backups | stores' CPU, alone | with backups |
| --- | --- | --- | --- | --- |
| 1 | 9,485 at a load of 74 | 5,256 at a load of 195 | 44.7 s | 62.3 s |
| 2 | 14,090 | 14,131 | 48.4 s | 54.0 s |
| 3 | 13,331 | 9,629 | 47.4 s | 59.6 s |

These are too noisy to show that a night keeps 75% of its rate. Nothing paces a backup but its few reads in flight.

The finished night had 258 MiB. A first backup took 2.3 s. A second took 1.1 s and wrote 67 KiB. The restore onto five stores took 3.9 s, and was verified.

Two fault trials with `--backups --holders 4 --trial-faults 14 --rate 400` passed. The simulator has the pin, and not the restore, which needs a store's folders.
