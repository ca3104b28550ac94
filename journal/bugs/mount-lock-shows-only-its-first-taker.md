# SQLite in WAL mode lost commits that another machine had made

**How it showed.** `sqlite_in_wal_mode_serves_one_machine_at_a_time` found 24 rows of 25, in 1 to 2% of its runs on starved cores. Three processes on each of two
mounts, stopped at random for up to 30 ms, then spoilt 8 of 42 databases and made 110 stale reads.

**Cause.** A lock brought other open files up to date only if it was the *machine's* first lock on its file, and then only for its taker. That assumed that one
machine has one view of a file. But processes that open a file before and after another machine's save get two entries, each with its own draft and pages.
SQLite opens its log before it waits for the `-shm` file. The first process to get in was shown the newest log, and its neighbour kept an older one. If the
neighbour rebuilt the shared index, the index lacked the other machine's last commit, and the next commit overwrote it. Every save was of the newest version, so none failed.

The same assumption lost updates without SQLite. Six processes that each kept a shared lock on one byte, and took turns on another, kept 33 of 180 increments.

**Fix.** Every lock brings its own taker's files up to date, among them the descriptors through which it only reads a file that it locks. Under a locked map,
where an unlock saves nothing, the lock first saves any other entry of those files. A new `open` joins the entry that the map's holders use.

**What was not enough.** SQLite's reader learns how far a checkpoint has come from the map, after its last lock. No rule about locks can keep two entries in step
then. So a lock on a `-shm` file gives `ENOLCK` if its holders would have two entries of the database or of the log, and SQLite waits as it does for another machine.
To refuse two entries of *any* file would shut out programs that also have a shared log open. To drop the other entry's pages at each write could deadlock two writers in Linux.

**Tests.** In `mount::locking`: `sqlite_finds_what_another_machine_committed_while_it_waited`, `sqlite_shares_no_index_between_two_copies_of_a_log`,
`every_lock_shows_the_newest_bytes_to_its_own_taker` and `a_lock_covers_its_takers_other_descriptors_of_the_file`.

**Three more files that a lock missed**, found by reading. The holder of a `flock` is the eldest ancestor that has the file open, and the taker's own files were
left out. A daemon's descriptors come from a parent that has ended, so no lineage led to them. And a thread could look a file up before another thread's lock, and
open it after. See `a_lock_covers_its_takers_files_whatever_its_parent_has_open_or_has_left_it` and `a_lock_covers_a_file_that_was_being_opened_meanwhile`.

**Cost.** Each `open` and each lock reads `/proc`. A lock asks for its taker's other files beside its own round trip, except under a map, where it asks once.
