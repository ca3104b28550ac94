# A lock revived an old truncation

**Found by** a model that tested the mount and had not written it.

**How it showed.** Two machines opened a file with `w+b`, and then wrote their own locked ranges. The second was shown an empty file, and zeroed the first's bytes.

**Cause.** A lock kept a draft that had only been emptied, and dated it anew.

**Fix.** A lock drops a bare truncation that another machine has written over since, and saves any other at once.

**Test.** `mount::standing::a_lock_revives_no_old_truncation`.
