//! The bash command of `--from`. Its output is whole only if no part of it has failed.

use anyhow::{Context, ensure};
use std::io;
use std::process::{Child, ChildStdout, Command, Stdio};
use tempfile::NamedTempFile;
use tree_sitter::{Node, Parser};

/// Without these, only the last command of a list, loop or pipeline would count.
const STRICT: [&str; 6] = ["-o", "errexit", "-o", "pipefail", "-O", "inherit_errexit"];

/// A watcher is a subshell around a part of the command. It empties the witness if that part fails. With an argument, it
/// excuses SIGPIPE once its own reader has gone. The helpers are exported, since the command's functions may be.
/// After an error in an expansion bash goes on with the next command, so the braces make it all one.
const SCRIPT: &str = r#"export tablestack_witness=$1; readonly tablestack_command=$2; set --
tablestack_watch() {
    trap 'case $? in 0) ;; '"${1-0}"') read -t 0 <&1 ;; *) false ;; esac || : >| "$tablestack_witness"' EXIT
}
export -f tablestack_watch
eval "{ :; $tablestack_command
}""#;

/// What a watcher changes for a substitution.
const SHELLS_STATE: [&str; 5] = ["?", "_", "PIPESTATUS", "BASH_SUBSHELL", "jobs"];

pub struct Producer {
    shell: Child,
    /// Has one byte until a part of the command fails. Emptying a file works on a full disk too.
    witness: NamedTempFile,
}

impl Producer {
    pub fn start(command: &str) -> anyhow::Result<(Producer, ChildStdout)> {
        let witness = NamedTempFile::new().context("cannot make the temporary file that --from needs")?;
        witness.as_file().set_len(1)?;
        let mut bash = Command::new("bash");
        // The whole command is parsed before its `shopt` runs.
        bash.args(command.contains("extglob").then_some(["-O", "extglob"]).into_iter().flatten());
        bash.args(STRICT).args(["-c", SCRIPT, "bash"]).arg(witness.path()).arg(watched(command)?);
        let mut shell =
            bash.stdout(Stdio::piped()).spawn().context("cannot start bash, which --from needs")?;
        let output = shell.stdout.take().expect("its output is piped");
        Ok((Producer { shell, witness }, output))
    }

    pub fn check_end(&mut self) -> io::Result<()> {
        let cause = match self.shell.wait()? {
            status if !status.success() => status.to_string(),
            _ if self.witness.as_file().metadata()?.len() == 0 => {
                "in $(...), <(...) or a background job; add `|| true` there if that part may fail".into()
            }
            _ => return Ok(()),
        };
        Err(io::Error::other(format!("the command of --from failed ({cause})")))
    }
}

/// Puts a watcher around each part whose status bash would drop.
fn watched(command: &str) -> anyhow::Result<String> {
    let mut parser = Parser::new();
    parser.set_language(&tree_sitter_bash::LANGUAGE.into())?;
    let tree = parser.parse(command, None).context("cannot parse the command of --from")?;
    let (mut insertions, mut nodes) = (Vec::new(), vec![tree.root_node()]);
    let may_have_parts = ["$(", "`", "<(", ">(", "&", "coproc"].iter().any(|it| command.contains(it));
    let mut is_understood = !(may_have_parts && tree.root_node().has_error());
    while let Some(node) = nodes.pop() {
        let parts = Vec::from_iter(node.children(&mut node.walk()));
        match (node.kind(), &parts[..]) {
            ("command_substitution" | "process_substitution", [opening, .., closing])
                if is_dropped(node, command) =>
            {
                let text = &command[node.byte_range()];
                is_understood &= !names_any(node, &SHELLS_STATE, command);
                // If a lone program gets SIGPIPE, its reader wanted no more. In a loop, a `head` would cut that short.
                let is_lone =
                    matches!(&parts[..], [_, only, _] if only.kind() == "command") && text.starts_with('<');
                let watch = if is_lone { "tablestack_watch 141; ( " } else { "tablestack_watch; ( " };
                insertions.extend([(opening.end_byte(), watch), (closing.start_byte(), "\n) ")]);
            }
            ("&", _) if let Some(job) = node.prev_named_sibling().filter(|_| !is_arithmetic(node)) => {
                // `$!` names the watcher, so a signal would miss the job.
                is_understood &= !command
                    .split(|it: char| !it.is_alphanumeric())
                    .any(|it| ["kill", "pkill"].contains(&it));
                // The watcher holds the output, and so is waited for. It passes the input on, so that bash decides as usual
                // whether the job gets that.
                let relay = " exec <&-; wait $!; } <&0 &";
                insertions.extend([(job.start_byte(), "{ tablestack_watch; "), (node.end_byte(), relay)]);
            }
            ("heredoc_body", _) if is_quoted(node, command) => continue,
            _ => {}
        }
        is_understood &=
            !(hides_a_substitution(node, &parts, command) || may_have_parts && is_misread(node, command));
        ensure!(
            !has_unchecked_steps(node, command),
            "bash overlooks failures in a loop or group before `&&` or `||`; in the command of --from, write `;` there"
        );
        nodes.extend(parts);
    }
    ensure!(
        is_understood,
        "cannot watch each part of the command of --from without changing what it does; mend it, or put it in a script"
    );
    insertions.sort_by_key(|&(at, _)| at);
    let mut watched = command.to_owned();
    insertions.into_iter().rev().for_each(|(at, text)| watched.insert_str(at, text));
    Ok(watched)
}

/// The substitution that ends a bare assignment gives that its status, and one in `[ ]` only decides a test.
/// `jobs` knows no jobs in a further subshell.
fn is_dropped(substitution: Node, command: &str) -> bool {
    if command[substitution.byte_range()].split(['(', ')', '`', ' ', '|']).find(|it| it.len() > 1)
        == Some("jobs")
    {
        return false;
    }
    let mut inside = substitution.named_children(&mut substitution.walk()).collect::<Vec<_>>().into_iter();
    if !inside.any(|it| !["comment", "file_redirect"].contains(&it.kind())) {
        return false;
    }
    if substitution.kind() == "process_substitution" {
        return true;
    }
    let mut around = std::iter::successors(substitution.parent(), Node::parent);
    let is_word =
        |it: &Node| ["string", "concatenation"].contains(&it.kind()) || it.kind().ends_with("_expression");
    match around.find(|it| !is_word(it)) {
        Some(it) if it.kind() == "test_command" => false,
        Some(it) if it.kind() == "variable_assignment" => {
            let is_last = it.end_byte() - substitution.end_byte() <= "\"".len();
            let is_bare =
                |it: Node| !["command", "declaration_command", "variable_assignments"].contains(&it.kind());
            !(is_last && it.parent().is_none_or(is_bare))
        }
        _ => true,
    }
}

/// Whether it uses one of these variables or commands.
fn names_any(node: Node, names: &[&str], command: &str) -> bool {
    let mut nodes = vec![node];
    while let Some(node) = nodes.pop() {
        let is_name = node.kind().ends_with("variable_name") || node.kind() == "command_name";
        let is_set = node.parent().is_some_and(|it| it.kind() == "for_statement");
        if is_name && !is_set && names.contains(&&command[node.byte_range()]) {
            return true;
        }
        nodes.extend(node.children(&mut node.walk()));
    }
    false
}

fn is_quoted(body: Node, command: &str) -> bool {
    let mut before = std::iter::successors(body.prev_sibling(), Node::prev_sibling);
    before.any(|it| it.kind() == "heredoc_start" && command[it.byte_range()].contains(['\'', '"', '\\']))
}

/// The parser takes some substitutions for plain text, and two in backticks for one.
fn hides_a_substitution(node: Node, parts: &[Node], command: &str) -> bool {
    if ["raw_string", "ansi_c_string", "comment", "$(", "$((", "`"].contains(&node.kind()) {
        return false;
    }
    let starts = [node.start_byte()].into_iter().chain(parts.iter().map(Node::end_byte));
    let ends = parts.iter().map(Node::start_byte).chain([node.end_byte()]);
    starts.zip(ends).filter_map(|(start, end)| command.get(start..end)).any(|text| {
        let text = text.replace("\\\\", "").replace("\\$", "").replace("\\`", "").replace("$((", "");
        text.contains("$(") || text.contains('`')
    })
}

/// The parser knows no `coproc`, and no `<(...)` within `${...}`. It can also read on past the end of a test: in
/// `[ -d / ] && a -b > c && [ d ]` it finds a division, and takes the rest for a part of that test.
fn is_misread(node: Node, command: &str) -> bool {
    match (node.kind(), &command[node.byte_range()]) {
        ("word", "coproc") => true,
        ("expansion", text) => text.contains("<(") || text.contains(">("),
        ("word", "]" | "]]") => {
            let mut around = std::iter::successors(node.parent(), Node::parent).map(|it| it.kind());
            around.any(|it| it == "test_command")
        }
        _ => false,
    }
}

fn is_arithmetic(operator: Node) -> bool {
    operator.parent().is_some_and(|it| it.kind().ends_with("_expression"))
}

/// Before `&&` or `||`, bash goes on after a failure, so only the last of several commands would count.
fn has_unchecked_steps(node: Node, command: &str) -> bool {
    let is_step = |it: &Node| {
        it.is_named()
            && !["comment", "file_redirect", "elif_clause", "else_clause"].contains(&it.kind())
            && it.next_sibling().is_none_or(|it| it.kind() != "&")
    };
    let parts = Vec::from_iter(node.children(&mut node.walk()));
    let steps_after = |mark| parts.iter().copied().skip_while(|it| it.kind() != mark).filter(is_step).count();
    let has_steps = match node.kind() {
        "do_group" => true,
        "if_statement" | "elif_clause" => steps_after("then") > 1,
        "case_item" => steps_after(")") > 1,
        "subshell"
        | "compound_statement"
        | "command_substitution"
        | "process_substitution"
        | "else_clause" => {
            !command[node.byte_range()].starts_with("((") && parts.iter().copied().filter(is_step).count() > 1
        }
        _ => false,
    };
    if !has_steps {
        return false;
    }
    // The parser can nest a list within the pipeline or redirection that begins it, so the operators are found by position.
    let is_joint = |it: &Node| ["list", "pipeline", "redirected_statement"].contains(&it.kind());
    let mut joints = Vec::from_iter(std::iter::successors(Some(node), Node::parent).filter(is_joint));
    let mut operators = Vec::new();
    while let Some(joint) = joints.pop() {
        for part in joint.children(&mut joint.walk()).filter(|it| it.start_byte() >= node.end_byte()) {
            match part.kind() {
                "&&" | "||" => operators.push(part),
                _ => joints.extend(Some(part).filter(is_joint)),
            }
        }
    }
    let excuses = |it: &Node| {
        it.kind() == "||"
            && it.next_sibling().is_some_and(|it| ["true", ":"].contains(&&command[it.byte_range()]))
    };
    !operators.is_empty() && !operators.iter().any(excuses)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(command: &str) -> anyhow::Result<String> {
        let (mut producer, output) = Producer::start(command)?;
        let text = io::read_to_string(output)?;
        Ok(producer.check_end().map(|()| text)?)
    }

    #[test]
    fn a_failure_counts_wherever_bash_would_drop_it() {
        for command in [
            "sort <(echo a && false) | uniq && echo b",
            "{ sleep 0.5; false; } > /dev/null &",
            "cat <(echo a) <(false) || exit 1",
            "echo $(echo a; false || exit 1)",
            "echo \"`false`\"",
            "cat <(cd /no/such/folder && echo a)",
            "cat <(trap : ERR EXIT; exec false)",
            "cat <(kill -9 $BASHPID)",
            "a=$(false)$(true)",
            "export a=$(false)",
            "a=$(false) true",
            "cat <<END\n$(false)\nEND",
            "false && echo a & true && echo b & wait",
            "for a in true false true; do $a & done | sort",
            "false & exit 0",
            "false > /dev/null & wait",
            "echo $(echo $(false))",
            "cat <(for a in 1 2; do yes | head -n 1; done)",
            "sort <(bash -eo pipefail -c 'yes | head -n 1; echo b')",
            "f() { cat <(false); }; export -f f; bash -c f",
            "for a in 07 08; do echo $((a)); done\necho end",
        ] {
            let error = run(command).expect_err(command).to_string();
            assert!(error.contains("--from failed"), "{command}: {error}");
        }
    }

    #[test]
    fn a_command_whose_parts_cannot_be_told_apart_is_refused() {
        for command in [
            "cat <<END &\na\nEND\nwait",
            "for a in `echo a b` `echo c d`; do echo $a; done",
            "cat <<END\n  $(false)\nEND",
            "a=b; echo ${a%$(false)}",
            "false || echo $(echo $?)",
            "false || echo $(echo ${?})",
            ": a && echo $(echo $_)",
            "false | true || echo $(echo ${PIPESTATUS[0]})",
            "true & echo $(:; jobs)",
            "(sleep 1; echo a) & kill -9 $!",
            "coproc false; echo a",
            "coproc name { false; }; echo a",
            "cat ${unset:-<(false)}",
            "a=b; cat ${a/b/<(false)}",
            "tee ${unset:->(false)} < /dev/null",
            "[ -e / ] && echo -n $(false) > /dev/null && [ -e / ]",
        ] {
            let error = run(command).expect_err(command).to_string();
            assert!(
                error.contains("put it in a script") || error.contains("--from failed"),
                "{command}: {error}"
            );
        }
    }

    #[test]
    fn steps_that_bash_would_not_check_are_refused() {
        for command in [
            "sort <(echo a; false) | uniq && echo b",
            "sort <(for a in false true; do $a; done) || exit 1",
            "for a in false true; do $a; done | sort && echo b",
            "{ false; true; } && echo b",
            "for a in false true; do $a; done | sort | uniq | cat && echo b",
            "for a in false true; do $a; done | sort | uniq && echo b",
            "for a in false true; do $a; done | sort | uniq 2> /dev/null || exit 1",
            "if true; then false; true; fi && echo b",
            "if false; then :; else false; true; fi && echo b",
            "case a in a) false; true ;; esac || exit 1",
        ] {
            assert!(run(command).expect_err(command).to_string().contains("write `;`"), "{command}");
        }
    }

    #[test]
    fn a_sound_command_prints_what_it_prints_in_bash() {
        for (command, expected) in [
            ("for a in 1 2; do echo $a | cat > /dev/null & done; echo a | cat & wait; wait", "a\n"),
            ("exec 2> >(cat >&2); exec > >(tr a b); echo a", "b\n"),
            ("head -n 1 <(yes)", "y\n"),
            ("a=(b); [ ${a[0]} = b ] && [[ $(echo b) = [a-c] ]] && echo $(echo c) ]", "c ]\n"),
            ("if true; then echo a; else echo b; fi && case a in a | b) echo c ;; esac && :", "a\nc\n"),
            ("for a in 1; do echo $a; done | sort | uniq; true && echo b", "1\nb\n"),
            (
                "cd / && for a in 1; do echo $a; done; (false; echo b) || true; (cd / && pwd) && :",
                "1\nb\n/\n",
            ),
            ("head -n 1 <(yes); wait $! || true", "y\n"),
            (
                "p=$(mktemp -u); mkfifo $p; cat $p & [ $(jobs -p) = $! ] && echo $(jobs|wc -l); : > $p; rm $p",
                "1\n",
            ),
            ("f() { echo $1 & wait; cat <(echo b); }; export -f f; bash -ec 'f a'", "a\nb\n"),
            ("exec < <(echo a); cat <&0 & wait", "a\n"),
            ("exec < <(echo a); cat > /dev/null & wait $!; cat", "a\n"),
            ("echo $(for _ in 1 2; do read -r _ <<< a; echo jobs; done)", "jobs jobs\n"),
            ("shopt -s extglob\necho /dev/@(null)", "/dev/null\n"),
            ("cat <<'END'\n  $(a) `b`\nEND\necho \"\\$(c)\"", "  $(a) `b`\n$(c)\n"),
            ("a=$(false) || a=1; b=\"$(false)\" || b=2; [[ -z $(false) ]] && echo $a$b", "12\n"),
            ("echo $((6 & 3)) $(< /dev/null) '$(false) &' $(echo a # b\n)", "2 $(false) & a\n"),
            ("echo `echo a`$(case b in b) echo b ;; esac) $(cat <<END\nc\nEND\n)", "ab c\n"),
            ("for a in $(seq 2000); do : < <(:); done; echo $a", "2000\n"),
            ("echo $(echo a & wait) && echo b 2>&1 |& cat", "a\nb\n"),
        ] {
            assert_eq!(run(command).map_err(|it| it.to_string()).as_deref(), Ok(expected), "{command}");
        }
    }
}
