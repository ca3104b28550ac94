//! `fs put` and `fs get` with `--recursive`.

use crate::driving::Background;
use crate::harness::*;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, symlink};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, UNIX_EPOCH};

fn write(folder: &str, name: &str, bytes: &[u8]) {
    let path = Path::new(folder).join(name);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, bytes).unwrap();
}

/// Changes a file's last bytes, but not its size, its time, or the CRC-32 of any of its blocks.
fn change_in_disguise(path: String) {
    const CRC_POLYNOMIAL: [u8; 5] = [0x41, 0x06, 0x71, 0xdb, 0x01];
    let file = File::options().read(true).write(true).open(path).unwrap();
    let (before, mut end) = (file.metadata().unwrap(), [0; 5]);
    file.read_exact_at(&mut end, before.len() - 5).unwrap();
    end.iter_mut().zip(CRC_POLYNOMIAL).for_each(|(byte, term)| *byte ^= term);
    file.write_all_at(&end, before.len() - 5).unwrap();
    file.set_modified(before.modified().unwrap()).unwrap();
}

#[track_caller]
fn assert_same_trees(one: &str, other: &str) {
    let differences = Outcome::of(Command::new("diff").args(["-rq", one, other]), b"");
    assert_eq!((differences.text().as_str(), differences.code), ("", Some(0)));
}

/// How many files were copied, and how many were unchanged.
#[track_caller]
fn copy(cluster: &Cluster, verb: &str, from: &str, to: &str) -> [u64; 2] {
    let report = cluster.run(&["fs", verb, "--recursive", "--json", from, to]).ok().json();
    ["copied", "unchanged"].map(|count| report[count].as_u64().unwrap())
}

#[test]
fn a_second_copy_takes_exactly_what_is_missing_or_differs() {
    let cluster = Cluster::start(&["--workers=0"]);
    let (source, back) = (&cluster.path("source"), &cluster.path("out/back"));
    (0..600).for_each(|seed| write(source, &format!("many/{seed}"), &noise(seed, 20 * seed as usize)));
    for size in [65_536, 65_537, 1 << 20, 3_000_000] {
        write(source, &format!("a b/é/.{size}"), &noise(1, size));
    }
    fs::create_dir_all(format!("{source}/empty/too")).unwrap();
    symlink("many/7", format!("{source}/link")).unwrap();
    for expected in [[605, 0], [0, 605]] {
        assert_eq!(copy(&cluster, "put", source, "/in/tree"), expected);
        assert_eq!(copy(&cluster, "get", "/in/tree", back), expected);
    }
    assert_same_trees(source, back);

    change_in_disguise(format!("{source}/many/300"));
    change_in_disguise(format!("{source}/a b/é/.3000000"));
    write(source, "many/1", b"");
    write(source, "many/0", b"was empty");
    cluster.run(&["fs", "rm", "/in/tree/many/2"]).ok();
    fs::remove_file(format!("{back}/many/3")).unwrap();
    assert_eq!(copy(&cluster, "put", source, "/in/tree"), [5, 600]);
    assert_eq!(copy(&cluster, "get", "/in/tree", back), [5, 600]);
    assert_same_trees(source, back);

    fs::remove_dir_all(format!("{source}/a b")).unwrap();
    assert_eq!(copy(&cluster, "put", source, "/in/tree"), [0, 601]);
    assert_eq!(copy(&cluster, "get", "/", &cluster.path("all")), [605, 0]);
    assert_same_trees(back, &cluster.path("all/in/tree"));
}

#[test]
fn files_keep_their_times_in_both_directions() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let (source, back) = (&cluster.path("source"), &cluster.path("back"));
    let files = [("empty", 0), ("small", 100), ("large", 3_000_000)];
    files.iter().for_each(|&(name, size)| write(source, name, &noise(1, size)));
    // The second round changes only the times.
    for (start, expected) in [(900_000_000, [3, 0]), (1_000_000_000, [0, 3])] {
        let time = |size| UNIX_EPOCH + Duration::new(start - size as u64, 123_456_000);
        for (name, size) in files {
            File::open(format!("{source}/{name}")).unwrap().set_modified(time(size)).unwrap();
        }
        assert_eq!(copy(&cluster, "put", source, "/tree"), expected);
        assert_eq!(copy(&cluster, "get", "/tree", back), expected);
        for (name, size) in files {
            assert_eq!(
                fs::metadata(format!("{back}/{name}")).unwrap().modified().unwrap(),
                time(size),
                "{name}"
            );
        }
    }
}

#[test]
fn no_copy_makes_a_stale_file_look_fresh() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let (source, back) = (&cluster.path("source"), &cluster.path("back"));
    let names = ["older", "edited", "newer"];
    let date = |name: &str, bytes: &[u8], seconds| {
        write(source, name, bytes);
        let time = UNIX_EPOCH + Duration::from_secs(seconds);
        File::open(format!("{source}/{name}")).unwrap().set_modified(time).unwrap();
    };
    let time = |path: String| fs::metadata(path).unwrap().modified().unwrap();
    names.iter().zip([10, 20, 30]).for_each(|(name, seconds)| date(name, b"v1", seconds));
    copy(&cluster, "put", source, "/tree/in");
    copy(&cluster, "get", "/tree/in", back);
    date("edited", b"v2", 25);
    date("newer", b"v2", 30);
    copy(&cluster, "put", source, "/second");
    cluster.put("/tree/result", b"of v1");
    write(back, "result", b"of v1");
    // The second round finds the same bytes, and must not take the times back.
    for (round, expected) in [("first", [2, 1]), ("second", [0, 3])] {
        let seen = &cluster.path(round);
        assert_eq!(copy(&cluster, "put", source, "/tree/in"), expected);
        assert_eq!(copy(&cluster, "get", "/second", back), expected);
        copy(&cluster, "get", "/tree", seen);
        for (inputs, results) in [(&format!("{seen}/in"), seen), (back, back)] {
            let [older, edited, newer] = names.map(|name| time(format!("{inputs}/{name}")));
            assert_eq!(older, UNIX_EPOCH + Duration::from_secs(10));
            assert!(time(format!("{results}/result")) < edited && edited < newer, "{inputs}");
        }
    }
}

#[test]
fn a_restored_file_neither_moves_nor_overtakes_an_unchanged_one() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let [source, back, seen] = &["source", "back", "seen"].map(|name| cluster.path(name));
    let files =
        [("restored", 10), ("unchanged", 20)].map(|(name, it)| (name, UNIX_EPOCH + Duration::from_secs(it)));
    for (name, time) in files {
        write(source, name, b"v1");
        File::open(format!("{source}/{name}")).unwrap().set_modified(time).unwrap();
    }
    copy(&cluster, "put", source, "/tree");
    copy(&cluster, "get", "/tree", back);
    write(back, "restored", b"v2");
    copy(&cluster, "put", back, "/second");
    assert_eq!(copy(&cluster, "get", "/tree", back), [1, 1]);
    assert_eq!(copy(&cluster, "put", source, "/second"), [1, 1]);
    copy(&cluster, "get", "/second", seen);
    for (name, time) in files {
        for path in [back, seen].map(|tree| format!("{tree}/{name}")) {
            assert_eq!(fs::metadata(&path).unwrap().modified().unwrap(), time, "{path}");
        }
    }
}

#[test]
fn a_killed_copy_is_resumed() {
    let cluster = Cluster::start(&["--workers=0"]);
    let (source, back) = (&cluster.path("source"), &cluster.path("back"));
    (0..600).for_each(|seed| write(source, &format!("{}/{seed}", seed % 7), &noise(seed, 70_000)));
    let first =
        Background::start(cluster.command(&["fs", "put", "-r", source, "/tree"]).stderr(Stdio::null()));
    eventually("a file is saved", || cluster.run(&["fs", "stat", "/tree"]).code == Some(0));
    drop(first);
    let [copied, unchanged] = copy(&cluster, "put", source, "/tree");
    assert!(unchanged > 0 && copied + unchanged == 600, "{copied} and {unchanged}");
    assert_eq!(copy(&cluster, "get", "/tree", back), [600, 0]);
    assert_same_trees(source, back);
}

#[test]
fn what_cannot_be_copied_is_named_and_fails_the_command() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let (source, back) = (&cluster.path("source"), &cluster.path("back"));
    let make_pipe = |path: String| Outcome::of(Command::new("mkfifo").arg(path), b"").ok();
    ["good", "other", "third"].iter().for_each(|name| write(source, name, name.as_bytes()));
    symlink("nowhere", format!("{source}/dangling")).unwrap();
    symlink(".", format!("{source}/loop")).unwrap();
    make_pipe(format!("{source}/pipe"));
    fs::write(Path::new(source).join(OsStr::from_bytes(b"caf\xe9")), "").unwrap();
    cluster.run(&["fs", "put", source, "/tree"]).fails(1, "--recursive");
    let put = cluster.run(&["fs", "put", "-r", source, "/tree"]).fails(1, "4 names could not be copied");
    put.fails(1, "dangling: ").fails(1, "loop: ").fails(1, "pipe: ").fails(1, "not UTF-8");

    write(back, "other/kept", b"kept");
    make_pipe(format!("{back}/third"));
    cluster.run(&["fs", "get", "/tree", back]).fails(1, "--recursive");
    cluster.run(&["fs", "get", "-r", "/tree", back]).fails(1, "2 names could not be copied");
    assert_eq!(fs::read(format!("{back}/good")).unwrap(), b"good");
    assert_eq!(fs::read(format!("{back}/other/kept")).unwrap(), b"kept");
    cluster.run(&["fs", "put", "-r", back, "/tree"]).fails(1, "/tree/other is a file in the cluster");
    assert_eq!(cluster.get("/tree/other"), b"other");
}

#[test]
fn a_link_does_not_let_one_file_overwrite_another() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let tree = &cluster.path("tree");
    let read = |name| fs::read_to_string(format!("{tree}/{name}")).unwrap();
    write(tree, "run1/result", b"old");
    symlink("run1", format!("{tree}/latest")).unwrap();
    symlink("run1/result", format!("{tree}/best")).unwrap();
    assert_eq!(copy(&cluster, "put", tree, "/tree"), [3, 0]);
    fs::remove_file(format!("{tree}/run1/result")).unwrap();
    assert_eq!(copy(&cluster, "get", "/tree", tree), [1, 2]);

    for path in ["/tree/latest/result", "/tree/best"] {
        cluster.run_with_input(&["fs", "put", "--force", "-", path], b"new").ok();
    }
    cluster.run(&["fs", "get", "-r", "/tree", tree]).fails(1, "remove the link").fails(1, "2 names");
    assert_eq!(read("run1/result"), "old");
    ["latest", "best"].iter().for_each(|link| fs::remove_file(format!("{tree}/{link}")).unwrap());
    assert_eq!(copy(&cluster, "get", "/tree", tree), [2, 1]);
    assert_eq!(["run1/result", "latest/result", "best"].map(read), ["old", "new", "new"]);
}

#[test]
fn a_file_that_is_being_rewritten_is_never_saved_as_a_mixture() {
    const END: u64 = 40 << 20;
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let tree = &cluster.path("tree");
    write(tree, "calm", b"calm");
    let (file, mut version) = (File::create(format!("{tree}/busy")).unwrap(), 0u64);
    // The number at its end is never above that at its start.
    let mut rewrite = || {
        version += 1;
        [0, END].iter().for_each(|at| file.write_all_at(&version.to_be_bytes(), *at).unwrap());
    };
    rewrite();
    let busy = &format!("{tree}/busy");
    for (arguments, path) in
        [(["-r", tree, "/tree"], "/tree/busy"), (["--", busy, "/one"], "/one"), (["--", "-", "/fed"], "/fed")]
    {
        let mut put = cluster.command(&["fs", "put"]);
        let mut put =
            put.args(arguments).stdin(File::open(busy).unwrap()).stderr(Stdio::null()).spawn().unwrap();
        while put.try_wait().unwrap().is_none() {
            rewrite();
        }
        if put.wait().unwrap().success() {
            let saved = cluster.get(path);
            assert!(saved[END as usize..] <= saved[..8]);
        } else {
            assert_eq!(cluster.run(&["fs", "stat", path]).code, Some(1));
        }
    }
    assert_eq!(cluster.get("/tree/calm"), b"calm");
    copy(&cluster, "put", tree, "/tree");
    assert!(cluster.get("/tree/busy") == fs::read(format!("{tree}/busy")).unwrap());
}
