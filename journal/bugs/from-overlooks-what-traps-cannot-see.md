# `--from` overlooked failures that no trap sees, and broke sound commands

**Who found it.** A model that tested the first fix, and had not written it.

**How it showed.** `sort <(zcat cut.gz) > a && cat a`, `$(zcat cut.gz || exit 1)` `zcat $f & done | sort` and `$((08))` in a command of several lines replaced a good file with a part, and exited with 0. New with [the first fix](from-overlooks-process-substitution.md): a sound background pipeline failed with 127, and `exec 2> >(tee log >&2)` hung.

**Cause.** That fix inferred statuses from `ERR` and `DEBUG` traps, and waited for every `$!`. Bash runs no `ERR` trap left of `&&`, and forgets the ids of finished pipelines.

**Fix.** The command is parsed with tree-sitter. Each part whose status bash drops gets a subshell around it, which reports that status. Braces make the whole one command, since bash went on with the next line after an error in arithmetic. The traps and the added `wait` are gone. Refusing such commands was rejected, since `$(date)` among words is ordinary.

**Test.** `producer::tests`, for both failures and sound commands.

**Cost.** One more process for each such part. A command with such parts that tree-sitter cannot parse is refused: `cat <<END &` and an empty `$()` are two. Within a part, bash's own rules for `-e` hold: left of `&&`, only its last status counts.
