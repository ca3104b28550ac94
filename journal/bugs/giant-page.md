# An emptied store was never rebuilt, for one large page

**How it showed.** The script `giant-page`. With 64 lines of 6 MB in a job, no checkpoint could be sent.

**Cause.** A page held 64 tasks of any size, and had to fit in one frame.

**Fix.** [A page of over 4 MiB is saved and sent in pieces](../packed-pages.md), and [a long line in sections](../cutting-to-size.md).

**Test.** [`an_emptied_store_is_rebuilt_though_a_page_is_larger_than_a_frame()`](../../crates/cli/tests/cluster/catching_up.rs).

**Cost.** Checkpoints have a new format. A large page is written whole when one row changes.
