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
That spared too many: readers that held a lock on another file got zeros in 5 of 2,141 reads. Now a holder is spared only if its lock has refreshed the entry since Linux was last misled, and 0 of 13,452 had zeros.

## What is left

These are from reading, and no run has shown them.

- A process whose lock has just refreshed such an entry gets its pages. It could get zeros if others, who take no lock, make Linux ignore that refresh.
- So could a reader without a lock, in the moment in which a neighbour's lock shows a shorter version of a file that has no appender.
- Linux reads its size only after it has taken a page. A reader that is preempted in between, for as long as the mount takes to drop that page and announce a size, would see padding.
