# A worker could read messages by guessing checksums

**How it showed.** The script `worker-reads-mail-by-checksum`. A worker's credential read a mailbox's message in 0.6 s, a byte at a time.

**Cause.** `Fetch` serves any range of a blob log to whoever knows its CRC-32, and one byte has 256 of those.

**Fix.** [Private content is encrypted](../private-content.md), under a key that is in its row. The script still gets bytes, but only encrypted ones.

**Test.** [`whoever_fetches_all_blob_logs_finds_the_files_and_nothing_private()`](../../crates/cli/tests/cluster/roles/sweeping.rs).

**Cost.** A stored body has 16 bytes more in its row. The cost in time was not measured.
