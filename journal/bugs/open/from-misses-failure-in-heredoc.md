# from-misses-failure-in-heredoc

`--from` overlooks a failed `$(...)` at the start of an indented line of a here-document. Assign its output to a variable first.

**Who found it.** A model that tested the fixes of `--from`, and had not written them.

**How it showed.** [Its script](../../../checks/known/tasks/from-misses-failure-in-heredoc.py) has the steps. The bug breaks J29 of [the promises](../../../checks/PROMISES.md). One run ended with:

    fs put --from exits with 0, and saved 'header\n  \n'; right is None

**Likely cause.** The parser makes no node for it, nor for one in `${x%$(...)}` or under `eval`. It came with the fixes of `--from`.

**Not fixed.** No fix was tried.
