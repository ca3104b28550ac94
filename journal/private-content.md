# Private content

`Fetch` serves any range of a blob log to any role that knows its checksum, and [a checksum can be guessed](checks.md#reading-by-guessing-checksums).
[A test](../crates/cli/tests/cluster/roles/sweeping.rs) that fetched every blob log with a worker's file found all four secrets that it had planted:
a mailbox's message, a small constant, a constant in blocks, and a log.

| option | why, or why not |
| --- | --- |
| Serve only whole extents | 32 bits can be guessed, and `LocateBlocks` tells them |
| A long secret with each extent, which the store checks | Any replica serves a fetch from its files alone. It would need a lookup in its tables, also for the night's files |
| **The writer encrypts under a fresh key, which goes into the row** | Stores do nothing new, and the rights to read rows decide. Files and inline messages are not touched |

**No tag.** We first meant to use an authenticated cipher. But a tag makes a block 16 bytes longer than its plain text, and sizes, limits and the arithmetic of
blocks all take the two as equal. It would guard against a store that changes bytes, and a store has the key too. So the cipher is AES-128 in counter mode,
with the block's number as the nonce. `ring`, which TLS already brings, offers that only as GCM, whose tag we drop.

**The key has a box.** `Body::Stored` holds a box of the content and its key, so a `Body` is no larger than before. A stored body costs an allocation,
16 bytes in its row, and one call for random bytes. A log has a key only if it is too long for its row. We have not measured the cost in time.

**Where keys come from.** The driver's seeded generator is not a secure one, and its other outputs become call ids. Keys come from `Network::secret`. That asks the
operating system, unless the network is the simulator's, whose runs must repeat. A growing job's key, and the seed of a worker's keys, had come from the
seeded generator, and now come from there too. Both still have 64 bits.

**What remains.** Any role learns the size of private content. A store's disk has the keys beside the bytes. An observer reads tasks' return values, logs and mailboxes, as its role allows.
