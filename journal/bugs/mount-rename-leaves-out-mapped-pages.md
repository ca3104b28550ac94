# A rename published a file without its mapped pages

**Found by** a model that tested the mount and had not written it.

**How it showed.** A program filled a file through a map, and renamed it over another while it was open. Other machines read zeros.

**Cause.** The rename saved the draft, but Linux still had the pages.

**Fix.** A rename first has Linux write the pages of every file that it moves.

**Test.** `mount::ordering::a_rename_publishes_mapped_pages`.
