//! Exit code 0 means that a command has worked, and that its output is whole. What others wrote cannot steer a terminal.

use crate::harness::{Cluster, Outcome};
use futures::{StreamExt, TryStreamExt};
use rustix::fs::{OFlags, fcntl_setfl};
use serde_json::{Value, json};
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::pin::pin;
use std::process::{Command, Stdio};
use tablestack_protocol::Path;
use tablestack_protocol::files::{FileError, FileOp};
use tablestack_protocol::limits::PAGE_ROWS;

#[test]
fn a_reader_that_has_left_makes_no_success() {
    let cluster = Cluster::start(&["--workers=1"]);
    cluster.with_job("run", "bad", [json!({"id": "a", "sim": {"reads": ["/missing"]}})]).fails(1, "failed");
    cluster.run(&["mail", "send", "box", "kept"]).ok();
    for arguments in [&["job", "wait", "bad"][..], &["mail", "receive", "box"]] {
        let (_, unread) = UnixStream::pair().unwrap();
        // Another test's child may hold the other end for a moment.
        unread.shutdown(Shutdown::Write).unwrap();
        let output = OwnedFd::from(unread);
        let status = cluster.command(arguments).stdout(output).stderr(Stdio::null()).status().unwrap();
        assert_eq!(status.code(), Some(141), "{arguments:?}");
    }
    assert_eq!(cluster.run(&["mail", "receive", "box", "--peek"]).ok().text(), "kept\n");
}

#[test]
fn a_full_pipe_that_does_not_block_gets_each_row_once() {
    let cluster = Cluster::start(&["--workers=0"]);
    let (mut reader, mut writer) = io::pipe().unwrap();
    fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
    let filled: usize = std::iter::from_fn(|| writer.write(&[b'-'; 4096]).ok()).sum();
    let query = "select value, repeat('x', 1000) as x from generate_series(1, 900) order by value";
    let mut command = cluster.command(&["sql", "--format=csv", query]).stdout(writer).spawn().unwrap();
    // A byte at a time, so that the pipe is full whenever the command comes back to it.
    let printed: Vec<u8> = std::iter::from_fn(|| {
        let mut byte = [0];
        reader.read_exact(&mut byte).ok().map(|()| byte[0])
    })
    .collect();
    assert!(command.wait().unwrap().success());
    let rows: String = (1..=900).map(|value| format!("{value},{}\n", "x".repeat(1000))).collect();
    assert!(printed[filled..] == *format!("value,x\n{rows}").as_bytes());
}

#[test]
fn an_output_that_fails_is_not_taken_for_a_broken_connection() {
    let cluster = Cluster::start(&["--workers=0"]);
    let full = File::create("/dev/full").unwrap();
    let query = "select repeat('x', 1000) from generate_series(1, 900)";
    let ended = cluster.command(&["sql", query]).stdout(full).stderr(Stdio::piped()).output().unwrap();
    assert_eq!(ended.status.code(), Some(1), "{}", String::from_utf8_lossy(&ended.stderr));
}

#[test]
fn json_loses_no_column_no_digit_and_no_byte() {
    let cluster = Cluster::start(&["--workers=0"]);
    let query = "select a.n, b.n, 3 as n_2 from (select 1 as n) a, (select 2 as n) b";
    assert_eq!(cluster.run(&["sql", "--json", query]).ok().json(), json!([{"n": 1, "n_3": 2, "n_2": 3}]));
    let large = "select cast('123456789012345678901234567890' as numeric(30, 0)) as n";
    assert_eq!(
        cluster.run(&["sql", "--json", large]).ok().text(),
        "[{\"n\":123456789012345678901234567890}]\n"
    );

    for body in [&b"\x80\x01"[..], "é".as_bytes()] {
        cluster.run_with_input(&["mail", "send", "box", "-"], body).ok();
    }
    let printed = cluster.run(&["mail", "receive", "box", "--limit=2", "--json"]).ok().text();
    let bodies = printed.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let bodies: Vec<_> = bodies.map(|letter| json!([letter["body"], letter["body_base64"]])).collect();
    assert_eq!(bodies, [json!([null, "gAE="]), json!(["é", null])]);
}

#[test]
fn a_listing_is_whole_or_fails_when_its_directory_is_swapped() {
    let cluster = Cluster::start(&["--workers=0"]);
    let path = |text: &str| text.parse::<Path>().unwrap();
    cluster.with_client(async |client| {
        let (files, published, count) = (client.files(), path("/published"), 2 * PAGE_ROWS + 1);
        let make = |name: String| FileOp::MakeDirectory { path: path(&name), existing_ok: false };
        files.transact(&published, (0..count).map(|n| make(format!("/published/{n}"))).collect()).await?;
        let inode = files.stat(&published).await?.inode;
        let (mut moved, mut deleted) =
            (pin!(files.list(&published).await?), pin!(files.list(&published).await?));
        assert!(moved.try_next().await?.is_some() && deleted.try_next().await?.is_some());

        files.rename(&published, &path("/old"), false).await?;
        files.make_directory(&published, false).await?;
        assert_eq!(moved.try_collect::<Vec<_>>().await?.len(), count - 1);

        files.delete(&path("/old"), true).await?;
        while pin!(files.list_directory(inode)).next().await.is_some() {
            tokio::task::yield_now().await;
        }
        let error = deleted.try_collect::<Vec<_>>().await.map(|rest| rest.len()).unwrap_err();
        assert!(matches!(error.named(), Some(FileError::Changed(_))), "{error}");
        Ok(())
    });
}

/// It clears the screen in two ways, and forges a line.
const HOSTILE: &str = "a\x1b[2J\u{9b}2J\rb\nforged";

fn assert_harmless(printed: &str) {
    let is_obeyed = |letter: char| letter.is_control() && letter != '\n';
    assert!(!printed.contains(is_obeyed) && printed.contains(r"a\u001b[2J\u009b2J"), "{printed:?}");
}

#[test]
fn no_name_that_is_printed_for_people_can_steer_their_terminal() {
    let cluster = Cluster::start(&["--workers=1"]);
    let task = json!({"id": HOSTILE, "sim": {"reads": ["/missing"]}});
    cluster.with_job("run", HOSTILE, [task]).fails(1, "failed");
    cluster.put(&format!("/{HOSTILE}"), b"");
    for arguments in [
        &["job", "list"][..],
        &["job", "wait", "last"],
        &["task", "explain", "last", HOSTILE],
        &["fs", "stat", &format!("/{HOSTILE}")],
        &["sql", "select id from tasks"],
    ] {
        let outcome = cluster.run(arguments);
        let printed = outcome.text() + &outcome.stderr;
        assert_harmless(&printed);
        assert!(arguments[0] == "sql" || !printed.contains("\nforged"), "{printed:?}");
    }

    // Programs get the names as they are.
    assert_eq!(cluster.run(&["job", "list", "--json"]).ok().json()[0]["job"], HOSTILE);
    assert_eq!(cluster.run(&["fs", "ls", "/"]).ok().text(), format!("{HOSTILE}\n"));
    let csv = cluster.run(&["sql", "--format=csv", "select id from tasks"]).ok().text();
    assert_eq!(csv, format!("id\n\"{HOSTILE}\"\n"));
}

#[test]
fn data_that_goes_straight_to_a_terminal_cannot_steer_it() {
    let cluster = Cluster::start(&["--workers=1"]);
    let argv = ["sh", "-c", r#"printf %s "$0"; printf %s "$0" >&2"#, HOSTILE];
    cluster.with_job("run", "job", [json!({"id": "a", "exec": {"argv": argv}})]).ok();
    cluster.put(&format!("/{HOSTILE}"), b"");
    cluster.run(&["mail", "send", "box", HOSTILE]).ok();
    let csv = ["sql", "--format=csv", "select path from files"];
    for arguments in [&["task", "log", "job", "a"][..], &["fs", "ls", "/"], &["mail", "receive", "box"], &csv]
    {
        let (command, mut terminal) = (cluster.command(arguments), Command::new("/usr/bin/python3"));
        terminal.args(["-c", "import pty, sys; sys.exit(pty.spawn(sys.argv[1:]) != 0)"]);
        terminal.arg(command.get_program()).args(command.get_args());
        terminal.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
        assert_harmless(&Outcome::of(&mut terminal, b"").ok().text().replace("\r\n", "\n"));
    }
}

#[test]
fn advice_that_is_pasted_into_a_shell_runs_no_code_of_a_name() {
    let cluster = Cluster::start(&["--workers=1"]);
    let name = "it's; echo $(id) \\ \x03";
    let failed = cluster.with_job("run", name, [json!({"id": "a", "sim": {"reads": ["/missing"]}})]);
    let advice = failed.stderr.split('`').nth(1).unwrap();
    let script = format!("tablestack() {{ printf '%s|' \"$@\"; }}; {advice}");
    let pasted = Outcome::of(Command::new("bash").args(["-c", &script]), b"").ok();
    assert_eq!(pasted.text(), format!("job|retry|{name}|"));
}
