# The watchers of `--from` changed what some commands print

**Who found it.** A model that tested [that fix](from-overlooks-what-traps-cannot-see.md), and had not written it.

**How it showed.** With exit code 0: a loop with `| head` inside `<(...)` gave only its first round, two substitutions in backticks lost the first, `$(jobs -p)` was empty, and a failure in an indented line of a here-document was overlooked.

**Cause.** Every status of 141 was excused. The parser makes no node for some substitutions, and one for two. A further subshell has no jobs, and the watcher resets `$?`.

**Fix.** 141 is excused only for a lone program in `<(...)`. A substitution that begins with `jobs` is left alone. A command is refused if plain text in its tree holds a substitution, or a watched part names `$?`. The text of an `eval` is still not watched, like that of a script.

**Test.** `producer::tests`.

## A second test

Another model, which had not written the watchers either, found eight more cases. All but the last ended with exit code 0.

| how it showed | cause | fix |
| --- | --- | --- |
| A function with `&` that went to `xargs` by `export -f` printed nothing. | The child shell lacked the watchers' helper. | The helper and the witness are exported. |
| `sort <&0 & wait` printed nothing. | The watcher, itself a background job, got `/dev/null`. | It passes the input on. |
| `$_`, `PIPESTATUS` and `jobs` were wrong in a substitution. | The watcher runs a command first. | Refused, as `$?` is. |
| After `kill -9 $!` the job ran on, and its output was saved. | `$!` names the watcher. A trap passed SIGTERM on, but missed an early one. | `&` with `kill` is refused, and the trap is deleted. |
| A script in `<(...)` that died of its own `head` passed for whole. | Every 141 of a lone command was excused. | The watcher asks its pipe whether the reader has gone. |
| `gzip -dc cut.gz > fifo & cat fifo` was saved in 17 of 120 runs. | A job that wrote elsewhere was not waited for. | Every job is. One that never ends now holds the command up. |
| `sort <(for …; done) && …` overlooked a missing file. | Bash turns `errexit` off before `&&`, and no subshell or `set -e` turns it on again. | Several steps there are refused, unless `\|\| true` follows. |
| `shopt -s extglob` came too late. | The command is parsed as one group. | Bash starts with that option if the command names it. |

Rewriting a shell command has now been wrong three times. The rule is that a command which could notice its watchers is refused.

A third model then found that the refusal missed the bodies of `if` and `case`, and a loop before a pipeline of three stages, whose `&&`
the parser puts inside the pipeline. Both are refused now.
