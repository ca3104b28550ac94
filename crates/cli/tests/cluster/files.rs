//! The `fs` commands, and the library under them.

use crate::harness::{Cluster, eventually, noise};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use std::fs;
use tablestack_client::files::{Unreadable, WriteOptions};
use tablestack_protocol::files::List;
use tablestack_protocol::limits::{BLOCK_BYTES, MAX_BLOB_CONTENT_BYTES, PAGE_ROWS};
use tablestack_protocol::{Name, Path};

#[test]
fn files_of_every_size_come_back_whole_and_in_ranges() {
    let cluster = Cluster::start(&["--workers=0"]);
    let (local, copy) = (cluster.path("local"), cluster.path("copy"));
    for size in [
        0,
        1,
        MAX_BLOB_CONTENT_BYTES,
        MAX_BLOB_CONTENT_BYTES + 1,
        BLOCK_BYTES,
        BLOCK_BYTES + 1,
        9 * BLOCK_BYTES + 7,
    ] {
        let (path, bytes) = (format!("/sizes/{size}"), noise(size as u64, size));
        fs::write(&local, &bytes).unwrap();
        cluster.run(&["fs", "put", &local, &path]).ok();
        cluster.run(&["fs", "get", &path, &copy]).ok();
        assert!(fs::read(&copy).unwrap() == bytes, "{path}");
        assert_eq!(cluster.run(&["fs", "stat", &path, "--json"]).ok().json()["size"], size);

        for (offset, length) in
            [(0, 0), (1, 9), (size / 2, size), (BLOCK_BYTES - 3, BLOCK_BYTES + 6), (size + 1, 1)]
        {
            let range = [format!("--offset={offset}"), format!("--length={length}")];
            let got = cluster.run(&["fs", "get", &path, "-", &range[0], &range[1]]).ok().stdout;
            assert!(got == bytes[offset.min(size)..(offset + length).min(size)], "{path} {range:?}");
        }
    }
}

#[test]
fn what_moves_have_buried_can_be_read_listed_moved_and_deleted() {
    let cluster = Cluster::start(&["--workers=0"]);
    let long = format!("/{}", "x".repeat(250)).repeat(15);
    for name in ["kept", "moved", "removed"] {
        cluster.put(&format!("/t0{long}/{name}"), name.as_bytes());
    }
    let mut deep = long.clone();
    for n in 0..5 {
        cluster.run(&["fs", "mv", &format!("/t{n}"), &format!("/t{}{long}", n + 1)]).ok();
        deep += &long;
    }
    let deep = format!("/t5{deep}");
    let [kept, moved, removed] = ["kept", "moved", "removed"].map(|name| format!("{deep}/{name}"));
    assert_eq!(cluster.run(&["fs", "get", &kept, "-"]).ok().stdout, b"kept");
    assert_eq!(cluster.run(&["fs", "stat", &kept, "--json"]).ok().json()["size"], 4);
    cluster.run(&["fs", "mv", &moved, "/near"]).ok();
    assert_eq!(cluster.run(&["fs", "get", "/near", "-"]).ok().stdout, b"moved");
    cluster.run(&["fs", "rm", &removed]).ok();
    cluster.run(&["fs", "get", &removed, "-"]).fails(1, "no such file");

    for arguments in [&["put", "-", &removed][..], &["mkdir", &removed], &["mv", "/near", &removed]] {
        cluster.run_with_input(&[&["fs"], arguments].concat(), b"new").fails(2, "at most 4096 bytes");
    }
    assert_eq!(cluster.run(&["fs", "ls", &deep]).ok().stdout, b"kept\n");
}

#[test]
fn sql_names_what_moves_have_buried() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let long = format!("/{}", "x".repeat(250)).repeat(15);
    for (name, bytes) in [("a/large", 100_000), ("a/small", 1), ("b/large", 100_000), ("b/other", 100_000)] {
        cluster.put(&format!("/run{long}/{name}"), &vec![7; bytes]);
    }
    cluster.run(&["fs", "mv", "/run", &format!("/archive{long}")]).ok();
    let (deep, mut session) = (format!("/archive{long}{long}"), cluster.session());
    let mut names = |rows: &str| {
        session
            .query(&format!("select string_agg(replace(path, '{deep}/', ''), ' ' order by path) from {rows}"))
    };
    assert_eq!(names("files"), "a/large a/small b/large b/other");
    assert_eq!(names("blocks"), "a/large a/small b/large b/other");
    assert_eq!(names(&format!("files where path = '{deep}/a/small'")), "a/small");
    assert_eq!(names(&format!("files where directory = '{deep}/b'")), "b/large b/other");
    assert_eq!(names(&format!("directories where directory = '{deep}'")), "a b");
}

#[test]
fn a_refused_command_says_why_and_changes_nothing() {
    let cluster = Cluster::start(&["--workers=0"]);
    cluster.put("/a/b/file", b"first");
    cluster.put("/a/other", b"second");
    let tree = || ["/", "/a", "/a/b"].map(|path| cluster.run(&["fs", "ls", path, "--json"]).ok().json());
    let (before, local) = (tree(), cluster.path("never-written"));

    let refused: [(&[&str], i32, &str); 16] = [
        (&["put", "-", "a/file"], 2, "must start with /"),
        (&["put", "-", "/a/../file"], 2, ". or .."),
        (&["put", &local, "/new/file"], 1, "cannot read"),
        (&["put", "-", "/a/b/file"], 1, "/a/b/file: exists already"),
        (&["put", "-", "/a/b", "--force"], 1, "/a/b: is a directory"),
        (&["put", "-", "/a/other/file"], 1, "not a directory"),
        (&["get", "/a/missing", &local], 1, "/a/missing: no such file"),
        (&["get", "/a/b", &local], 1, "/a/b: is a directory"),
        (&["ls", "/missing"], 1, "no such file"),
        (&["mkdir", "/a/b"], 1, "/a/b: exists already"),
        (&["mv", "/a", "/a/b/new/inside"], 1, "into itself"),
        (&["mv", "/missing", "/new/place"], 1, "/missing: no such file"),
        (&["mv", "/a/other", "/a/b/file"], 1, "/a/b/file: exists already"),
        (&["rm", "/a/b"], 1, "--recursive"),
        (&["rm", "/a/missing"], 1, "no such file"),
        (&["rm", "/", "--recursive"], 1, "root directory"),
    ];
    for (arguments, code, words) in refused {
        cluster.run_with_input(&[&["fs"], arguments].concat(), b"new").fails(code, words);
    }
    cluster.run_with_input(&["fs", "put", "-", "/a/other"], &noise(1, 2 * BLOCK_BYTES)).fails(1, "--force");
    assert_eq!(tree(), before);
    assert!(!fs::exists(local).unwrap());
}

#[test]
fn names_are_replaced_moved_and_deleted() {
    let cluster = Cluster::start(&["--workers=0"]);
    let list = |path| cluster.run(&["fs", "ls", path]).ok().text();
    cluster.put("/run/in/one", b"old");
    cluster.put("/run/in/two", b"two");
    cluster.run_with_input(&["fs", "put", "-", "/run/in/one", "--force"], b"new").ok();
    cluster.run(&["fs", "mkdir", "/run/out/deep"]).ok();
    cluster.run(&["fs", "mkdir", "/run/out", "-p"]).ok();
    cluster.run(&["fs", "mv", "/run", "/archive/7"]).ok();
    assert_eq!([list("/"), list("/archive/7")], ["archive\n", "in\nout\n"]);
    assert_eq!(cluster.get("/archive/7/in/one"), b"new");

    cluster.run(&["fs", "mv", "/archive/7/in/two", "/archive/7/in/one", "--force"]).ok();
    assert_eq!(cluster.get("/archive/7/in/one"), b"two");
    cluster.run(&["fs", "rm", "/archive/7/in/one"]).ok();
    assert_eq!(cluster.run(&["fs", "ls", "/archive/7/in", "--json"]).ok().json(), json!([]));
    cluster.run(&["fs", "rm", "/archive", "--recursive"]).ok();
    assert_eq!(list("/"), "");
}

#[test]
fn a_spread_directory_is_listed_in_order() {
    let cluster = Cluster::start(&[]);
    let (tasks, files_each) = (400, 50);
    let name = |task: usize, file: usize| format!("{file}-{task}");
    let task = |task| {
        let writes: Vec<_> = (0..files_each)
            .map(|file| json!({"path": format!("/busy/{}", name(task, file)), "bytes": 1}))
            .collect();
        json!({"id": format!("t{task}"), "group": format!("g{task}"), "sim": {"writes": writes}})
    };
    cluster.with_job("run", "busy", (0..tasks).map(task)).ok();

    let mut expected: Vec<Name> =
        (0..tasks).flat_map(|task| (0..files_each).map(move |file| name(task, file).into())).collect();
    expected.sort();
    assert!(expected.len() > 4 * PAGE_ROWS, "some partition has more than a page");
    let path: Path = "/busy".parse().unwrap();
    eventually("the directory has spread", || {
        cluster.with_client(async |client| {
            let directory = client.files().stat(&path).await?.inode;
            let page = client.read(directory.maker(), List { directory, after: None, limit: 1 }).await?;
            Ok(page.spread.is_some())
        })
    });
    cluster.with_client(async |client| {
        let listed: Vec<_> =
            client.files().list(&path).await?.map_ok(|entry| entry.name).try_collect().await?;
        assert!(listed == expected);
        Ok(())
    });
}

#[test]
fn an_open_file_survives_a_move_and_a_reader_is_told_of_its_end() {
    let cluster = Cluster::start(&["--workers=0"]);
    cluster.with_client(async |client| {
        let (files, bytes) = (client.files(), noise(1, 3 * BLOCK_BYTES));
        let (path, moved): (Path, Path) = ("/big".parse()?, "/moved/big".parse()?);
        files.write(&path, &bytes[..], WriteOptions::default()).await?;
        let (file, content) = (files.open(&path).await?, files.stat(&path).await?.content.unwrap());
        files.rename(&path, &moved, false).await?;
        assert!(file.read(0..u64::MAX).await? == bytes);

        files.write(&moved, &b"replaced"[..], WriteOptions { replace: true, expected_size: None }).await?;
        // Its blocks are freed a little later. Until then, a reader gets them all.
        loop {
            match files.open_content(&moved, content.clone()).read(0..u64::MAX).await {
                Ok(read) => assert!(read == bytes),
                Err(error) if matches!(error.named(), Some(Unreadable::Changed(_))) => return Ok(()),
                Err(error) => return Err(error.into()),
            }
        }
    });
}

#[test]
fn writes_and_reads_get_round_a_paused_store() {
    let cluster = Cluster::start(&["--workers=0"]);
    let paused = cluster.leader(1);
    cluster.with_client(async |client| {
        let files = client.files();
        let content = |number: u64| noise(number, [100, BLOCK_BYTES + 100][number as usize % 2]);
        let path = |number: u64| format!("/d{number}/file").parse::<Path>().unwrap();
        let write =
            async |number| files.write(&path(number), &content(number)[..], WriteOptions::default()).await;
        stream::iter(0..8).map(write).buffered(8).try_collect::<Vec<_>>().await?;
        cluster.pause(&paused);
        stream::iter(8..16).map(write).buffered(8).try_collect::<Vec<_>>().await?;
        for number in 0..16 {
            assert!(files.read(&path(number)).await? == content(number));
        }
        Ok(())
    });
    cluster.resume(&paused);
}

/// They need more names from other partitions than one plan asks for.
#[test]
fn one_task_writes_very_many_files_and_others_read_and_move_them_all() {
    let cluster = Cluster::start(&[]);
    let paths = || (0..40_000).map(|number| format!("/many/{}/{number}", number % 3));
    let writes = |paths: Vec<String>| -> Vec<_> {
        paths.iter().map(|path| json!({"path": path, "bytes": 9})).collect()
    };
    let directories = (0..3).map(|number| format!("/many/{number}/first")).collect();
    let renames: Vec<_> = paths().map(|path| json!({"from": path, "to": format!("{path}.moved")})).collect();
    let tasks = [
        json!({"id": "make", "group": "a", "sim": {"writes": writes(directories)}}),
        json!({"id": "write", "group": "b", "after": ["make"], "sim": {"writes": writes(paths().collect())}}),
        json!({"id": "read", "group": "c", "after": ["write"], "sim": {"reads": paths().collect::<Vec<_>>()}}),
        json!({"id": "move", "group": "d", "after": ["read"], "sim": {"renames": renames}}),
    ];
    assert_eq!(
        cluster.with_job("run", "many", tasks).ok().json()["remote_commit_share"]
            .as_f64()
            .map(|share| share >= 0.5),
        Some(true)
    );
    cluster
        .run(&["verify", &cluster.path("many.jsonl"), "--name=many", "--sample-files=50", "--allow-reruns"])
        .ok();
}
