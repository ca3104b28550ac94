# task-from-before-any-directory-stays-open

The folder of a task that began before the cluster's first team directory was set can be read by other teams' programs until that task ends. Set the first directory while no task runs.

**Who found it.** The model that fixed [the case of later directories](../running-task-stays-open-after-its-directory-closes.md).

**How it showed.** [Its script](../../../checks/known/teams/task-from-before-any-directory-stays-open.py) has the steps. The bug breaks S34 of [the promises](../../../checks/PROMISES.md).

**Cause.** While no team has a directory, tasks' folders lie in the scratch folder itself, where nothing covers them.

**Not fixed.** To end those attempts would run every task of the cluster again. To use realms always would give every cluster their costs. Neither was built.
