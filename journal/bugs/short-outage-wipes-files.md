# A disk that failed for 0.3 s made its stores write zeros over saved files

**Found by** a model that tested the log and had not written it.

**How it showed.** An append to a blob log failed with `EIO`, and so did the next read. The store filled the page with zeros, which the cache took and wrote once the disk was back. Three acknowledged files were gone on all replicas.

**Cause.** One failed read passed for a bad sector, and a write into a bad page wiped the rest of it.

**Fix.** A blob log never wipes. Bytes that cannot be written in place go to the shared blobs, as a piece. A sector is bad only if its read fails again after the disk has taken a write beside it (`bad_pages::insist`). Only volumes of format 11 are still wiped, after that test, to mend them.

**Test.** `file_errors::an_append_to_a_disk_that_is_away_wipes_no_earlier_file`, `no_page_is_wiped_while_the_disk_takes_no_write`.
