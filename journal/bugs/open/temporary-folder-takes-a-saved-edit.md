# temporary-folder-takes-a-saved-edit

If a temporary folder's parent is moved while you have one of its files open on a mount, your saved edit is deleted with the folder. Copy the file out before you edit it.

**Who found it.** A model that tested the core and had not written it.

**How it showed.** [Its script](../../../checks/known/clients/temporary-folder-takes-a-saved-edit.py) has the steps. The bug breaks J64 and N9 of [the promises](../../../checks/PROMISES.md). `close` succeeded, and the file was gone after the job. 0.2 does the same.

**Likely cause.** The mount knows only the old path, and saves by the directory's inode. No row leads from a directory to its parent, so the save cannot end the watch that decides the folder's deletion.

**Not fixed.** Two fixes were weighed, and neither has been run. To keep every temporary folder whose parent has moved takes one line. But a job that publishes its results by a move would then always publish its scratch folder, and a move there and back would still lose the edit. To check the folder's files at its removal needs a transaction over a whole tree. Left to try: mark the files of a temporary folder, and refuse such a save of a marked file.
