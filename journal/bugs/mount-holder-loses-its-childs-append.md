# A lock's holder lost its child's append

**Found by** a model that tested the mount and had not written it.

**How it showed.** Under one `flock`, a child appended with `>>`. The holder did not see that line, and its rewrite removed it.

**Cause.** Two entries showed the newest version, and the child got the one that was not locked.

**Fix.** A lookup prefers the entry with unsaved changes, then the locked one, then one that the caller's lineage has open.

**Test.** `mount::inheriting::a_holder_sees_its_childs_append`.
