# `backup --quick` inherited damaged rows

**Found by** a model that tested the operator's tools at `97928c34`.

**How it showed.** A folder's rows were damaged. `backup --quick` exited with 0, and `restore` refused the whole backup. The flag was said to skip only files' bytes.

**Cause.** The flag also turned off the reading back of pages.

**Fix.** Pages are always read back.

**Test.** `a_quick_backup_mends_damaged_rows`.
