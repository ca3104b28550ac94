# reuse-refuses-an-emptied-folder

An unchanged job fails under `--reuse` if a task's input folder holds a subfolder that the job itself empties by `deletes`. Have the job delete the subfolder too, or name it with `--given`.

**Who found it.** A model that tested `--reuse`.

**How it showed.** [Its script](../../../checks/known/tasks/reuse-refuses-an-emptied-folder.py) has the steps. The bug breaks J36 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the unchanged job exits with 1 under --reuse

**Cause.** The folder's row names the job that first made it, and not those that have since written into it. So `Remnants::outputs_shown` cannot tell it from a dropped task's empty folder. Format 13 did not look at empty folders.

**Not fixed.** Overlooking empty folders would show a task a dropped sample's folder. The row would have to record its latest writer.
