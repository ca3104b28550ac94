# preempted-reader-may-see-padding

On a Linux that preempts its own code, as with `preempt=full`, a program that reads a growing file on the mount through an `O_RDWR` descriptor can get NUL bytes in place of an append. The saved file is right. Read through `O_RDONLY`.

**Who found it.** A model that read [the mount's fix of padding](../../mount-readers-of-busy-logs.md).

**How it showed.** [Its script](../../../checks/known/preempted-reader-may-see-padding) takes the reader's core at random moments, and keeps it during an append. Linux 6.12 ran under emulation.

| Linux | the reader splices from | NUL bytes |
| --- | --- | --- |
| 6.12, `preempt=full` | `O_RDWR` | after 12 appends |
| the same, with a probe that slows the return from `filemap_get_pages` | `O_RDWR` | at the first append, in 3 runs of 3 |
| the same | `O_RDONLY` | none in 600 appends |
| the same | `O_RDWR` on a local disk | none in 200 |
| 7.3, `preempt=none` | `O_RDWR` | none in 1,000 |

So the script passes on a Linux that does not preempt. Where `splice` and `sendfile` use pages even for a direct handle, `O_RDONLY` should show it too. That was not tried.

**Cause.** Linux takes a page, and only then reads the file's size. The mount drops the short page before the size rises, but a reader that has taken it keeps it.

**Not fixed.** The mount cannot see who has a page. Nor can it fill the page first, since `FUSE_NOTIFY_STORE` raises the size before it copies.

## The attempt: `O_RDWR` bypasses the pages

[The patch](../../spikes/direct-editors.patch) opens those handles for direct I/O where Linux can still map them. It ends the padding, but puts saved bytes at risk, so it was left out.

Linux drops a page before it sends a direct write. A shared map can fetch that page again before the write arrives, and store to another part of it. The page's old bytes are then written back over the write.
So in the second try, a page that comes back while the mount is dropping it keeps the written bytes.

| build | the script on an emulated 6.12 with `preempt=full` | `pwrite`s lost, of 5,000 to a page in which another process's map stores, on 6.18 |
| --- | --- | --- |
| as it is | NUL bytes after 85 appends | 0 |
| direct | not run | **42** |
| direct, and written bytes win | none in 300 appends, of which the reader was held throughout 138 | 0, and 0 of 4,988 beside maps that also read, sync or unmap |

These are single runs on a busy machine. The second try passed all the mount's tests, SQLite's among them. Its speed could not be told from the noise, except that each write to a file that has been mapped waits for a page to be dropped.

Why it still loses:

- **It probably loses writes on Linux 6.6 to 6.15**, preempting or not. As we recall its source, those write back a copy of a page, and do not wait for the copy when the page is dropped. The old bytes can then arrive after the guard has ended.
  That was not shown: the emulated 6.12 managed only 220 writes, and lost none. The guard would have to last until each page is next read, which is a second record of what Linux has.
- **The bug would stay listed.** Linux before 6.6 cannot map a direct handle, so its readers keep the pages.

A rare wrong read is better than a rare lost write.
