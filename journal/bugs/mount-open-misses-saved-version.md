# A new open missed a saved version

**How it showed.** `mount-open-misses-saved-version.py`: while a logger had one unsaved line, new opens on its machine showed none
of the 10 lines that another had saved.

**Cause.** A lookup preferred a draft with changes to whatever the cluster said.

**Fix.** A draft stands for its name only while it rests on the newest version. If it does not, its whole appends are saved first,
so that the new open shows both machines' bytes.

**Test.** `mount::sharing::a_new_open_shows_the_last_save_whatever_is_unsaved_here`.

**Cost.** Such a lookup waits for a save. In an outage, a lookup of a file with unsaved changes fails like any other.
