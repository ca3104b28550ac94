//! A step's copies end with their `srun`. It cannot pass on SIGKILL, so another process looks out for its death.

use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

/// It exits with 0 in any case, since an orphan's failure would be the job's.
const SCRIPT: &str = r#"
while read -r group; do
    [ "$group" = release ] && exit 0
    set -- "$@" "-$group"
done
kill -s KILL -- "$@"
exit 0"#;

/// Kills the process groups that it watches when this process dies or drops it, unless they were released.
pub struct Watcher(Child);

impl Watcher {
    pub fn start() -> io::Result<Watcher> {
        let mut shell = Command::new("/bin/sh");
        // In a group of its own, it survives a signal to this one.
        shell.args(["-c", SCRIPT]).env_clear().process_group(0);
        shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(Watcher)
    }

    pub fn watch(&self, leader: &Child) -> io::Result<()> {
        self.tell(&leader.id().to_string())
    }

    pub fn release(self) {
        // A watcher that has gone kills nothing either.
        let _ = self.tell("release");
    }

    fn tell(&self, line: &str) -> io::Result<()> {
        self.0.stdin.as_ref().expect("it is piped").write_all(format!("{line}\n").as_bytes())
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        // This closes its input first.
        let _ = self.0.wait();
    }
}
