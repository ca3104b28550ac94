# `--from` overlooked failures in parts that its parser misread

**How it showed.** Of 60 odd commands with a failing part, these kinds passed for whole: `coproc false`, `cat ${x:-<(false)}`, and `[ -e / ] && echo -n $(false) > /dev/null && [ -e / ]`.

**Cause.** tree-sitter's grammar knows no `coproc`, and takes `<(...)` within `${...}` for text. In the third it takes `/ ]` for a division, and so the whole line for one test, in which a failure is allowed.

**Fix.** Such a command is refused, like others whose parts cannot be told apart.

**Test.** `producer::tests::a_command_whose_parts_cannot_be_told_apart_is_refused`.
