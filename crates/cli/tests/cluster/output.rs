//! Exit code 0 means that a command has worked, and that its output is whole.

use crate::harness::Cluster;
use futures::{StreamExt, TryStreamExt};
use rustix::fs::{OFlags, fcntl_setfl};
use serde_json::{Value, json};
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::pin::pin;
use std::process::Stdio;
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
    let full = std::fs::File::create("/dev/full").unwrap();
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
