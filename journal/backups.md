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
