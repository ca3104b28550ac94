# sound-worker-rests-after-stalls

If several partitions fall silent in turn, a sound worker can blame its own link, and rest.

**Who found it.** A model that tested [the fix that causes it](../deaf-worker-keeps-taking-tasks.md).

**How it showed.** [Its script](../../../checks/known/operations/sound-worker-rests-after-stalls.py) has the steps. Workers rested for 7 to 30 s in six runs of seven. Jobs ended 16 to 30 s after the fault, against 12 to 22 s. No task failed.

**Cause.** A worker whose refuges fall silent too takes the fault for its own.

**Not fixed.** It would have to learn whether other workers were heard meanwhile. No code was written. The fix stays, since one worker behind a broken port had made a night 41% late.
