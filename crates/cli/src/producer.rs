//! The bash command of `--from`. Its output is whole only if no part of it has failed.

use anyhow::Context;
use std::io;
use std::process::{Child, ChildStdout, Command, Stdio};
use tempfile::NamedTempFile;

/// Without these, only the last command of a list, loop or pipeline would count.
const STRICT: [&str; 8] = ["-o", "errexit", "-o", "errtrace", "-o", "pipefail", "-O", "inherit_errexit"];

/// Bash drops the status of `<(...)`, and of a `$(...)` among other words. But their subshells inherit the trap, which
/// empties the witness. A bare `wait` drops the status of background jobs, so each job is noted with its parent
/// shell, and waited for by its id.
const SCRIPT: &str = r#"readonly tablestack_witness=$1 tablestack_command=$2; set --
trap ': >| "$tablestack_witness"' ERR
wait() {
    local job
    for job; do [[ $job == *[!0-9]* ]] || tablestack_parents[job]=none; done
    if (($#)); then builtin wait "$@"; return; fi
    for job in "${!tablestack_parents[@]}"; do
        [[ ${tablestack_parents[job]} != "$BASHPID" ]] || wait "$job" || return
    done
    builtin wait
}
tablestack_parents=(none); set -o functrace; trap ': "${tablestack_parents[${!:-0}]:=$BASHPID}" "$_"' DEBUG
eval "$tablestack_command"
wait"#;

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
        bash.args(STRICT).args(["-c", SCRIPT, "bash"]).arg(witness.path()).arg(command);
        let mut shell =
            bash.stdout(Stdio::piped()).spawn().context("cannot start bash, which --from needs")?;
        let output = shell.stdout.take().expect("its output is piped");
        Ok((Producer { shell, witness }, output))
    }

    pub fn check_end(&mut self) -> io::Result<()> {
        let cause = match self.shell.wait()? {
            status if !status.success() => status.to_string(),
            _ if self.witness.as_file().metadata()?.len() == 0 => {
                "in a subshell, such as $(...) or <(...); add `|| true` there if that part may fail".into()
            }
            _ => return Ok(()),
        };
        Err(io::Error::other(format!("the command of --from failed ({cause})")))
    }
}
