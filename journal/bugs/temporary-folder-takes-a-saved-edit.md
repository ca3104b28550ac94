# A temporary folder took a saved edit with it

**Who found it.** A model that tested the core and had not written it.

**How it showed.** A user appended, through a mount, to a file in a temporary folder whose parent was moved meanwhile. `close` succeeded, and the file was gone after the job.

**Cause.** The mount knew only the old path, and saved by the directory's inode. No row leads from a directory to its parent, so the save could not end the watch that decided the folder's deletion.

**Fix.** [Every row of a temporary folder has a mark](../temporary-outputs.md#a-mark-in-place-of-asking), and the save is refused. A moved folder from before format 14 is kept.

**Test.** `temporary_marks::nobody_edits_it_or_adds_to_it`.
