# no-journal-loses-a-changing-file

On ext4 without a journal, a power cut in the midst of a change to a file can destroy that file's older bytes, on all copies at once.

**Who found it.** A model that fixed [the unsynced holes](../unsynced-punch-loses-live-files.md) saw it from reading. Another showed it.

**How it showed.** [Its script](../../../checks/known/no-journal-loses-a-changing-file) delays the stores' syncs after they have punched holes, and cuts the power then. All 20 files that shared a volume with deleted ones were lost. The control lost none.

**Cause.** An inode has room for four extents, and a block of extents for 340. A change that needs more writes a new block, and an inode that points to it. Without a journal nothing orders the two, and `e2fsck` empties a file whose inode came first.

**Not fixed.** [A trial](../../spikes/cuts-without-a-journal.py) went through every subset of the blocks that one synced change writes:

| the file has | states that lose older bytes, after a write | after a hole |
| --- | --- | --- |
| 3 extents | 0 of 4 | 0 of 2 |
| 4 extents | 2 of 8 | 1 of 4 |
| 4, and 5 more that were allocated while it was empty | 0 of 8 | 0 of 4 |
| 335, and those 5 | 2 of 16 | 5 of 8 |

| option | verdict |
| --- | --- |
| Punch no hole in a file with live bytes there | It would not close the window, since a plain write has it too. One live block would also keep 64 MiB |
| Give each file its block of extents while it is empty | Tried, as above. It is safe up to 340 extents. A volume of small blocks has thousands, and one write to a fragmented disk can add hundreds |
| Free the copies at different times | Not built. It takes a turn that the owner hands out, and a rule for a holder that dies in its turn. It does nothing for writes, which reach all pieces together |
| Copy the live bytes to a new file, in place of a hole | Not built. It writes up to 64 MiB for each deletion, needs room on a disk that may be full, and does nothing for writes |
| Never change a file that has confirmed bytes | It would close the window. It takes a file for each batch, also in the stores' logs, which is another design |
| Refuse such a file system | It would stop plain use, since virtual machines come with it |

So [the guarantees](../../../docs/guarantees.md#what-all-promises-assume) still assume a journal. `tune2fs -O has_journal` adds one.
