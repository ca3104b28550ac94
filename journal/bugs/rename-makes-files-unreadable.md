# A move can make a path too long to be read

**How it showed.** `rename-makes-files-unreadable.py`: an acknowledged `fs mv` of a directory gave a file below it a path of 4,531
bytes. `fs get` refuses that, and fsspec's `find` raises. No byte is lost, and a move to a shorter path brings the file back.

**Cause.** A rename checks only the two paths that it is given. Nothing knows the longest path below a directory.

**Open.** Three designs were worked through, and none was built.

- *A bound in each directory's row.* A move would have to write all the ancestors of its target, and so take the busiest rows from every
  partition. And no bound can shrink when something leaves, so moves to and fro raise it until a small tree may not be moved.
- *A walk before each move that lengthens a path.* A move would no longer cost the same whatever the directory holds, a task's commit
  cannot walk, and names can be made meanwhile.
- *Longer paths in reads.* Repeated moves make paths of any length, so every reader, SQL included, would need memory without a bound.

The first, with the second to lower a bound that has grown too high, should work.

**Test.** [`checks/known/rename-makes-files-unreadable.py`](../../checks/known/rename-makes-files-unreadable.py) shows it.
