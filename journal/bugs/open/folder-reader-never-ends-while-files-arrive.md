# folder-reader-never-ends-while-files-arrive

A task runs again for as long as files keep arriving in its input folder. Write outputs elsewhere.

**Who found it.** A model that tested the fixes of input folders, and had not written them.

**How it showed.** [Its script](../../../checks/known/tasks/folder-reader-never-ends-while-files-arrive.py) has the steps. The bug breaks C42 of [the promises](../../../checks/PROMISES.md). One run ended with:

    after 25 s the task is {'state': 'running', 'attempts': 13}

**Likely cause.** The commit now demands that the whole folder is unchanged. It came with the fix for input folders.

**Not fixed.** No fix was tried.
