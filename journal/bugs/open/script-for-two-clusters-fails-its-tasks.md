# script-for-two-clusters-fails-its-tasks

A Python program that has used an upgraded cluster submits tasks that a cluster of 0.2 cannot run. Use one program for each cluster.

**Who found it.** A model that tested the operator's tools.

**How it showed.** [Its script](../../../checks/known/operations/script-for-two-clusters-fails-its-tasks.py) has the steps. The bug breaks C36, C42 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the task on the cluster of format 12 gave TaskFailed('task pow-xO_p3yNp//0 failed: this worker does not know that kind of task (The original data was not well encoded)')

**Likely cause.** The agreed format is one variable for the whole process.

**Not fixed.** No fix was tried. The script needs a build of 0.2 in `TABLESTACK12`, and says that it could not run without one.
