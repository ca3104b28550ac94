# The watchers of `--from` changed what some commands print

**Who found it.** A model that tested [that fix](from-overlooks-what-traps-cannot-see.md), and had not written it.

**How it showed.** With exit code 0: a loop with `| head` inside `<(...)` gave only its first round, two substitutions in backticks lost the first, `$(jobs -p)` was empty, and a failure in an indented line of a here-document was overlooked.

**Cause.** Every status of 141 was excused. The parser makes no node for some substitutions, and one for two. A further subshell has no jobs, and the watcher resets `$?`.

**Fix.** 141 is excused only for a lone program in `<(...)`. A substitution that begins with `jobs` is left alone. A command is refused if plain text in its tree holds a substitution, or a watched part names `$?`. The text of an `eval` is still not watched, like that of a script.

**Test.** `producer::tests`.
