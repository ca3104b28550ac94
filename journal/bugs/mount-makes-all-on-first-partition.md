# All that was saved through a mount needed partition 1

**How it showed.** It had no script. Twelve directories that were made at the top of a mount all had their names on partition 1. With that down, none of their files could be read, even with [standing loans](first-partition-down-hides-all-files.md).

**Cause.** The mount ran `mkdir` on the partition of the parent, and a directory's names stay where it is made. `fs mkdir` chooses by the new directory's own path.

**Fix.** [The mount](../../crates/gateways/mount/src/names.rs) chooses as `fs mkdir` does.

**Test.** `mount::directories_at_the_top_are_made_on_all_partitions`.

**Cost.** A `mkdir` on the mount mostly borrows its name, which takes a round trip between partitions. The calls on its files no longer do. Directories that exist stay where they are.
