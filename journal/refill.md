# Every start verifies the whole blob log

**Problem.** A copy of a running store's folder can have a blob log that is older than its checkpoint. If `status` is content with such a store, an operator goes on to the next, and files are lost.
We tried to see the loss without reading the bytes: by holes, then also by the last 256 KiB, then by the last live extents, and then with a marker for an unfinished refill.
[Each was broken](bugs.md#a-hole-that-a-later-blob-hid) by the next reader.

| option | costs | |
| --- | --- | --- |
| A better guess of where a loss may be | next to nothing | Zeros look like data to everything but a checksum, so no guess is sound |
| Verify before the replica votes | the partition is short of a voter for as long as the read takes, and after a power cut it is down | The Raft log is sound, so that buys nothing |
| Verify in the background, and have `status` wait | one read of the blob logs after each start | Chosen |
| The same, but skip a segment whose inode and change time are those of its last verification, as git's index does | a note after each checkpoint and each punched hole | Not built. It is the next step if rolling restarts of large stores take too long |

**The rule.** A replica is behind until each of its extents has been read intact, or copied, or *denied by every other replica*. Nothing is saved, since each start begins again. So there is no marker,
and no write at a start that a full disk could fail. Nothing gives up after some number of tries either: silence is no answer, however long it lasts.
An extent that a scrub or a catch-up could not get falls under the same rule.

A leader used to send a committed entry whose bytes it could not mend, so that one lost file would keep no replica away. The follower then lacked bytes and did not know.
Such an entry now counts as damage to the log. A checkpoint takes its place, and that names what its sender lacks.

**The price.** With 1 GiB of large files and a night of 100,000 tasks on each of three stores, a restart took 1.2 to 1.5 s until `status` was content, against 0.25 to 0.27 s (development builds, three restarts each).
A rolling restart that waits for `status` takes that much longer for each store. Calls do not wait.

**Limit.** Bytes that change under a *running* store are still the scrub's to find, and `status` cannot tell until it has.
