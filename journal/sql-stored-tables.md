# SQL over the stored tables

SQL had 19 views written by hand, and the state had more than twice as many tables. What a stuck task waited for was in tables that no query could reach.
And the SQL crate knew every service: one struct of everything that a partition might be given, and one enum of every question.

## What we chose

**A stored table is a view that the catalog generates.** It goes through the same plans, portions and limits on memory as a declared one, so there is one
path. Its rows pass through a `Cell` for each value, which allocates. That is fine for an operator's question, and too slow for `tasks` on a night.

**So the views stay in Rust.** They could have been SQL over `sys.*`. But they use indexes, walk paths from the root and count each message in transit
once, and as joins they would read whole tables for a lookup. We did not measure that form.

**A view gives partitions a type of its own,** which is encoded once for all partitions that get the same. Questions go by name. The price is that a question
which the catalog does not list is now an error when it is asked, where it was one when the crate was compiled.

**`cancel_job` and `retry_job` are listed by the binary,** not by the views. They need the client library, which stands above the services.

**A task that is done keeps its priority and retries** beside its result, in seven bytes that were padding. A program's command line goes into a table of
its own, so other tasks pay nothing. It is cut off at 4 KiB, since arguments may have 64 MiB and the row stays until its job is removed.

## What we had not foreseen

**A checksum is a key.** Any role may fetch an extent whose address, length and checksum it knows. `sys.blobs` listed all three for every blob, and so for
those with tasks' messages and Python's values. Its checksum is masked now. That closes what `sys` opened and no more: addresses are easy to guess, and
a fetch of one byte has only 256 checksums. So private bytes [are now encrypted](private-content.md).

**Things are stuck when a partition is down, and then a query of all partitions fails.** The recipes would have been useless just when they are needed.
So `partition_id <> 4` now leaves a partition out of a scan.

**A commit's lock requests name a lease, and leases are JSON inside a session's row.** Rather than match JSON with `LIKE`, the view `parked` says whose each
waiting transaction is.
