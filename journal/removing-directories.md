# Removing an empty directory: list it under a watch

**Problem.** A transaction can hold rows, but not the absence of all the rows that a directory might have, and those of a
spread directory are on every partition. We first moved the directory aside, looked again, and moved it back if a name
had slipped in. Others could see that. In 5 of 205 races between two mounts both sides lost: `rmdir` said "not empty", the
writer's `close` said `ESTALE`, and an empty file stayed. If the old name was taken meanwhile, saved files stayed under a hidden one.

**Options.** This choice rests on reasoning; only the chosen design was built.

1. *A step that runs on the directory's maker*, holds the directory's name, and recalls every name that is lent. It is
   one call, but cannot answer for a spread directory, so a second way would be needed.
2. *That step, with a question to every partition.* The answers go stale whenever an older transaction takes the name away, or one
   on the same partition uses it. That needs new records and a new kind of parking.
3. *A watch in the directory's own row.* Whoever adds a name has just resolved the path, so has that row at hand.

**Choice.** 3, which is load-linked and store-conditional. `Watch` puts a fresh number into the row. The client lists the
directory. `DeleteWatched` deletes it only if the number is still there, and a transaction that adds a name takes the number
out. So a name that is there at the end was there throughout the listing, which would have shown it. Spread directories need
nothing more, and the last step can share a transaction with a rename.

- The only change before the last step is one that nobody can see, so a client may die anywhere.
- A second remover joins the first one's watch. Numbers are never used again, so a later watch cannot revive an earlier one.
- The number takes the place of a file's writer, which nothing shows for directories. A node still has 56 bytes.

**The price.** No shortcut may lead through a watched directory, or a writer would pass it unawares. A removal that
fails may leave its watch, and then paths through that directory are looked up name by name until one is added. A first
listing, before the watch, keeps that to lost races and dead clients.

**Seen.** Two mounts raced `rmdir` against writing a file 850 times on a busy machine, 402 of them in a run in which 7 stores
were killed. Exactly one side won each time.
