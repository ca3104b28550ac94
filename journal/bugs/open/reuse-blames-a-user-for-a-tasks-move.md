# reuse-blames-a-user-for-a-tasks-move

An unchanged job whose function renames a part of an output fails under `--reuse`.

**Who found it.** A model that tested the fixes of reuse, and had not written them.

**How it showed.** [Its script](../../../checks/known/tasks/reuse-blames-a-user-for-a-tasks-move.py) has the steps. The bug breaks J36, C42 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the same job with reuse is failed [{'error': 'to replace /out would delete /out/sub.final, which somebody has put there, moved or edited; move or remove that'}]

**Likely cause.** A task's move counts as a user's. It came with the fixes of reuse.

**Not fixed.** No fix was tried.
