# last-step-deletes-inputs-after-a-refusal

In `bash -c 'program > out && rm inputs/*'` on a mount, a refused save of `out` keeps only the first input. Run `sync out` before the `rm`.

**Who found it.** A model that tested the mount's fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/mount/last-step-deletes-inputs-after-a-refusal.py) has the steps. The bug breaks N9 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the output was refused; of 5 inputs ['1'] are left; b"rm: cannot remove 'inputs/1': Input/output error\n"

**Likely cause.** Bash runs its last command by `exec`, so `rm` passes for the shell, which is stopped only once.

**Not fixed.** No fix was tried.
