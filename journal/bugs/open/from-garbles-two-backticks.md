# from-garbles-two-backticks

`--from` garbles a command that has two backtick substitutions with a space between them. Use `$(...)`.

**Who found it.** A model that tested the fixes of `--from`, and had not written them.

**How it showed.** [Its script](../../../checks/known/tasks/from-garbles-two-backticks.py) has the steps. The bug breaks J29, C42 of [the promises](../../../checks/PROMISES.md). One run ended with:

    fs put --from exits with 0, and saved 'c\nd\n'; right is 'a\nb\nc\nd\n'

**Likely cause.** The parser takes the two for one. It came with the fixes of `--from`.

**Not fixed.** No fix was tried.
