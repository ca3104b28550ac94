# A marker appeared before mapped pages

**Found by** a model that tested the mount and had not written it.

**How it showed.** In `program && touch done`, the program filled a map after its `close`. Another machine saw `done`, and read zeros.

**Cause.** Only the release saved those pages, and nothing waits for a release.

**Fix.** A release with mapped changes enters the backlog of its authors' sessions before it is answered.

**Test.** `mount::ordering::a_marker_waits_for_unmapped_pages`.
