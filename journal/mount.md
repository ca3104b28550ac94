# A folder over files that never change

> Since then, the mount has [links and modes, and an append does not send the whole file](shared-folder.md).

**Problem.** Tools seek, append and truncate. The cluster's files are written whole, and every cache, checksum and
task commit relies on their bytes never changing. All choices here rest on reasoning.

**Writing.** Changing blocks in place would take that from everyone. Sharing unchanged blocks between versions would
need a count of references for each block. So a file that is being written is a local draft, and a save sends all of it.
The price shows in appends: one line added to a file of 400 MiB took 1.3 s.

**Two writers.** With "the last to close wins", an append on one machine silently undoes a confirmed append on
another. So a save names the version that it began from (`FileOp::Expect`). An append that has lost is done again on the
winner, an edit fails with `ESTALE`, and only a writer that emptied the file wins, unless [its save is late](mount-order.md).
[Locks](mount-locks.md) have their own entry.

**Looking up.** Any time for which Linux may remember a file's name would break "opened afterwards, anywhere, shows it". So
files have none. Nor have directories, since [another may take the name](bugs/mount-rm-in-moved-directory-deletes-other-files.md).

**Times.** A version's time of creation is its time of modification, and `FileOp::SetTime` sets it, so no row has grown.
Modes would have added to every file's row, and are not kept. [`ctime` and directories' times](mount-times.md) came later.

**`rmdir`.** To list and then delete could take a file that was confirmed in between, so the directory is
[watched while it is listed](removing-directories.md).

[Links, modes and cheap appends](shared-folder.md) came later too.

**Measured** once each, with three stores on one machine whose load from other work was about 115 on 32 cores.

| | through the mount | `fs put`, `fs get` |
| --- | --- | --- |
| writing 400 MiB | 2.3 s | 1.7 s |
| reading 400 MiB | 1.1 s | 0.6 s |
| writing 200 small files, one at a time | 1.4 s | |
| reading them | 0.4 s | |
