# A file that was lost everywhere took its neighbours with it

**How it showed.** `damaged-file-takes-its-neighbours`: one of a task's 200 small files had a bit changed on all replicas. After the stores were replaced by draining, all 200 were lost.

**Cause.** The database had one row and one checksum for a call's whole blob. So that was the unit of copying, and a blob with one wrong bit was not sent at all.

**Fix.** Each value has a row of its own, with the checksum that its file has. The scrub, the refill, catching up and the mending of entries all go by those rows. A value whose writer gave a wrong checksum could never be read, and now counts as lost.

**Test.** `lost_bytes::a_file_that_is_lost_everywhere_takes_no_other_with_it`, and the kernel's scenarios in `values.rs`.

**Cost.** A row of `sys.blobs` for each small file or message, where there was one for each call: about 24 bytes of memory on each replica, and two lookups. The protocol now refuses values that overlap in part, or are larger than a block. No client of ours sends those.
