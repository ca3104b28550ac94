# Hearing that a scratch disk has lost a write

**The problem.** Linux writes a file back later, and tells of a failure only whoever syncs. Once the pages have left memory, XFS gives zeros in their place.
So a program could [read zeros for its input](bugs/cache-keeps-bytes-that-the-disk-refused.md), or have zeros saved for its output, and be done.

| option | verdict |
| --- | --- |
| Sync every input and output | Not built. Most such files are deleted before they reach the disk, and a short program would wait for two syncs |
| `syncfs` after each program | Not built. It writes all other programs' files too, and a store's on a shared disk |
| Ask each file for its error afterwards | Not built. An error that somebody else has heard is gone, and so is one whose inode has left memory |
| Checksums | Not built. Nothing tells what an output should have been |
| **Sync an empty `volatile` overlay** | Chosen for a program's own files. It writes nothing, and fails if the disk beneath has lost any write since the mount |
| **Sync a cache's entry before it is sealed** | Chosen for the cache, which outlives every keeper. Its bytes would reach the disk anyway |

The overlay costs a keeper one mount when it starts, and a system call for each question. A loss anywhere on the disk fails all programs that run on it then, since nothing tells whose it was.

## What is left

A keeper without a namespace has no overlay: under `--run-as`, `--trust-programs` or Landlock. It syncs the disk if an output has a hole, which is how XFS shows a lost write whose pages have gone.
There, a lost input outside the cache, or a work file, can still give the program zeros, as it would in a shell. A function's own files are not checked either.
