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
`O_RDWR` handles could bypass the pages, as read-only ones do. That changes every editor's writes and maps, and has had no attempt.
