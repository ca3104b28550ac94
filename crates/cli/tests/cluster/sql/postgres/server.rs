//! A real PostgreSQL, in a temporary folder and on a socket there. `scripts/test` installs it.

use crate::harness::{Outcome, eventually};
use crate::sql::Session;
use rustix::process::{Pid, Signal, geteuid, kill_process};
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use tablestack_sql::client::Client;
use tempfile::TempDir;
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::runtime::Builder;

const PROTOCOL: u32 = 3 << 16;
const LOGIN: &[u8] = b"user\0postgres\0\0";
/// Without sorts, a group's rows reach its aggregate in the order in which they were written.
const SETTINGS: [&str; 6] =
    ["listen_addresses=", "timezone=UTC", "fsync=off", "jit=off", "temp_file_limit=100MB", "enable_sort=off"];

pub struct Postgres {
    server: Child,
    folder: TempDir,
}

impl Postgres {
    pub fn start() -> Postgres {
        let folder = TempDir::with_prefix("tablestack-postgres-").unwrap();
        fs::set_permissions(&folder, Permissions::from_mode(0o777)).unwrap();
        let data = folder.path().join("data");
        let options =
            ["--no-sync", "--username=postgres", "--auth=trust", "--locale=C.UTF-8", "--encoding=UTF8"];
        Outcome::of(program("initdb").args(options).arg(&data), &[]).ok();
        let mut server = program("postgres");
        server.arg("-D").arg(&data).arg("-k").arg(&data).args(SETTINGS.map(|setting| format!("--{setting}")));
        Postgres { server: server.stdin(Stdio::null()).stderr(Stdio::null()).spawn().unwrap(), folder }
    }

    pub fn url(&self) -> String {
        format!("host={} user=postgres options=-cenable_sort=on", self.folder.path().join("data").display())
    }

    pub fn session(&self) -> Session {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let log_in = async || {
            let mut socket = UnixStream::connect(self.folder.path().join("data/.s.PGSQL.5432")).await.ok()?;
            let startup = [&(8 + LOGIN.len() as u32).to_be_bytes(), &PROTOCOL.to_be_bytes(), LOGIN].concat();
            socket.write_all(&startup).await.ok()?;
            let mut client = Client::over(socket);
            client.next().await.ok().map(|_| client)
        };
        let mut client = None;
        eventually("PostgreSQL answers", || {
            client = runtime.block_on(log_in());
            client.is_some()
        });
        Session { client: client.unwrap(), runtime }
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        let _ = kill_process(Pid::from_child(&self.server), Signal::QUIT);
        let _ = self.server.wait();
    }
}

/// It will not run as root. It ends with the test, also if that is killed.
fn program(name: &str) -> Command {
    let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    let installed =
        versions.map(|version| version.path().join("bin").join(name)).filter(|path| path.exists());
    let mut command = Command::new("setpriv");
    if geteuid().is_root() {
        command.args(["--reuid=65534", "--regid=65534", "--clear-groups"]);
    }
    command.arg("--pdeathsig=QUIT").arg(installed.max().unwrap_or(PathBuf::from(name))).current_dir("/");
    command
}
