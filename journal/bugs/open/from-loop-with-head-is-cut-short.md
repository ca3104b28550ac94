# from-loop-with-head-is-cut-short

Under `--from`, a loop with `| head` inside `<(...)` stops after its first round, and the short result passes for whole. Put the command into a script.

**Who found it.** A model that tested the fixes of `--from`, and had not written them.

**How it showed.** [Its script](../../../checks/known/tasks/from-loop-with-head-is-cut-short.py) has the steps. The bug breaks J29 of [the promises](../../../checks/PROMISES.md). One run ended with:

    fs put --from exits with 0, and saved '1\n'; right is '1\n2\n3\n'

**Likely cause.** `pipefail` and `errexit` end the loop with 141, which is forgiven in a substitution. It came with the fixes of `--from`.

**Not fixed.** No fix was tried.
