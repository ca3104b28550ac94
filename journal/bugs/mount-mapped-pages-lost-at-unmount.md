# Mapped pages were lost when the mount stopped

**How it showed.** `mount-mapped-pages-lost-at-unmount.py`: a program wrote through a map after `close`. The mount, stopped at
once, exited with 0 and had saved nothing.

**Cause.** Those pages are saved when Linux releases the file. Nobody waited for that request, and Linux may drop it at an
unmount.

**Fix.** Before it exits, the mount waits for its requests and releases every writer that is left. It exits with 1 if it has ever
lost changes of which no program was told, or if a second signal ends it with some unsaved.

**Test.** `mount::sharing::the_mount_saves_mapped_pages_before_it_exits_or_else_fails`.

**Cost.** None.
