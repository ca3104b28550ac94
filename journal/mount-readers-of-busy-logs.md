# Readers of a busy log on the mount

**Problem.** Long runs with two mounts had shown three faults, each once or twice: a growing log "was replaced", a `sendfile` missed a confirmed append, and readers of Linux's pages got NUL bytes beside truncations.
Each now has a test in `cluster/mount/logs.py` that forces it, and that fails without its fix.

The load below is two mounts with three appenders each: one keeps the log open, one reopens it, and one takes a `flock`. One append in ten follows a truncation. Readers open the log, read it once, and close it.
The first row of the table has that mix. The others also sum up runs with one kind of appender, on a machine whose load varied.

## A freed version

The cluster frees a version soon after an append has replaced it. A read recovered only if its entry could take the newest version, which unsaved appends or a neighbour's lock prevent.
It then got `ESTALE`, or ended early if Linux had cut it into requests of 1 MiB. Now a version's bytes are read from any version that extends it, whatever the entry shows. That deleted the second try after a save.

## The size at an `open`

`sendfile` stops at the size that Linux remembers. Linux ignores the size in a lookup's answer if any other answer about the file has overtaken it, and the mount announced sizes only to those who were already reading.
Now an `open` for reading announces the size first, if the entry has taken in another machine's version. That can cost a fetch of the last block.
From reading, two more flaws went: a lookup could take an announced size back, and a lock gave Linux the new size before its old pages had gone.

## Zeros

Linux pads a short page, and shows the padding up to its own size. Given a smaller size, it also writes zeros into a page that a reader is copying. So all cases need a size in Linux that is too large.
An entry shrinks when its appends are placed after another machine's truncation. Linux may ignore the smaller size, and an append that is under way raises the old one again.

| option | reads with NUL bytes |
| --- | --- |
| before | 294 of 26,969 |
| refuse a short page if `/proc` shows too large a size for the reader's descriptor | 8 of 80,683 |
| also wait out appends and announcements, check every page, and stop once the size is right | 63 of 57,311. Probably reading ahead outlives the descriptor, so that `/proc` shows none, or another entry's |
| an entry that Linux may take for too long gives no more pages, and the next lookup makes another | chosen: 0 of 134,836 |

About one in ten of those reads now gets `ESTALE`, against one in 27. A plain `read` of a descriptor that only reads uses no pages, and is not refused.
An empty answer for a page is always `ESTALE`, since Linux asks for none beyond its size. That deleted the guess from the handle's last read.

At first the rule held for the holders of locks too. Their descriptors and their next `open` then had two entries, and the comparison with a local disk failed. So a holder kept its entry and its pages.
That spared too many: readers that held a lock on another file got zeros in 5 of 2,141 reads. Then a holder was spared only if its lock had refreshed the entry since Linux was last misled, and 0 of 13,452 had zeros.

## A size that Linux must take

A model that tested the mount then showed two cases that had been known from reading. Readers that locked the log itself, beside writers that did not, got zeros in 204 of 101,880 reads.
Readers without a lock got them in 9 of 115,315, while a neighbour's lock showed a shorter version of a file without appenders.
Both came from one guess: that a `stat` by the lock's taker corrects Linux's size.

The rule now has no exceptions. **Every entry that shrinks gives no pages, to anybody, until Linux surely has its size.**

| way to be sure | verdict |
| --- | --- |
| none: the entry never gives pages again | not built. A lock's holder could not go on with its descriptor or map after another machine's truncation |
| `stat`, and then read back the size that Linux has | not built. An append that has been answered, but has not yet returned, raises the size afterwards |
| `lseek` to the end, which waits for appends | not built. Linux may still ignore the answer |
| **`chown(-1, -1)` by the mount itself** | chosen. Linux holds the inode's lock meanwhile, so no append is under way. It takes the size from that answer without conditions, and ignores all earlier answers |

The mount makes that call through a descriptor or map in `/proc`, when a lock is taken and before a read through `O_RDWR`. That deleted the list of spared processes, and the exception for files without appenders.
The call needs the inode's lock, which a seeking thread holds while the mount takes its lock on a directory. So such a thread does not wait for the call, and no thread waits longer than 2 s. To stop waiting can cost an `ESTALE`, never a wrong byte.

The tester's two loads then had zeros in 0 of 62,661 reads and 0 of 248,933. That is one run of 70 s each, of an optimized debug build on a busy machine.
The test `emptied_logs` has both loads, and fails without the change. It is a load, since no way was found to hold an answered append back. `shorter_under_a_lock` forces each way in which a holder goes on.

## What is left

- Linux reads its size only after it has taken a page. A reader that is preempted in between [sees padding](bugs/open/preempted-reader-may-see-padding.md).
- From reading: a mount that is not root cannot reach a map whose descriptors have all been closed. If a lock shows that map a shorter version, it gets `SIGBUS`.
