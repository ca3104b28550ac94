# A move could make a path too long to be read

**How it showed.** `rename-makes-files-unreadable.py`: an acknowledged `fs mv` of a directory gave a file below it a path of 4,531
bytes. `fs get` refused that, and fsspec's `find` raised. No byte was lost, and a move to a shorter path brought the file back.

**Cause.** A rename checks only the two paths that it is given, since nothing knows the longest path below a directory. Yet every path was held to 4,096 bytes.

**Fix.** The limit is for new names. What exists has [a path of any length](../../crates/os/protocol/src/path.rs), by which the command line, fsspec and the mount
read, list, move and delete it. Such a call is weighed by its bytes and parts like any other, so the bounds on a call bound it. This also reaches what was buried before the upgrade.

To refuse the move instead was worked through, and rejected:

- *A bound in each directory's row.* A move would have to write all the ancestors of its target, and so take the busiest rows from every
  partition. No bound can shrink when something leaves, so moves to and fro raise it until a small tree may not be moved. And older directories have none.
- *A walk before each move that lengthens a path.* A move would no longer cost the same whatever the directory holds, a task's commit
  cannot walk, and names can be made meanwhile.

**Test.** `files::what_moves_have_buried_can_be_read_listed_moved_and_deleted`, `mount::what_a_move_has_buried_is_within_reach`, and one in `python/tests/test_files.py`.

**Cost.** The protocol takes longer paths in transactions. A path is borrowed a level at a time, so the first lookup of one that is many thousands deep is slow.
A task that names such a path is refused, as [the limits](../../docs/limits.md) say.

**SQL** still showed such a path as null, which was the known issue `buried-file-has-no-path-in-sql`. It had stopped at 4,096 bytes to bound its memory.
Now the start of a long path is [kept once](../../crates/os/views/src/files/paths.rs), for all that lie below it, and long paths are written out 1 MiB at a time.
The tests are `files::sql_names_what_moves_have_buried` and `a_tree_that_moves_have_nested_beyond_any_path_fails_no_query`.

The first try simply built every path, and counted it against the query's memory. That failed the second test: the paths of a chain of 12,000 directories take 144 MB.
