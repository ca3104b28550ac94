//! Lists, statements, job files and settings mean the same however an editor has saved them.

use crate::driving::Background;
use crate::harness::*;
use serde_json::{Value, json};
use std::fs;
use std::process::{Command, Stdio};

const LONE: [&str; 3] = ["--stores=1", "--workers=1", "--partitions=1"];

/// As PowerShell's `>` saves it.
fn utf16(text: &str) -> Vec<u8> {
    format!("\u{feff}{}", text.replace('\n', "\r\n")).encode_utf16().flat_map(u16::to_le_bytes).collect()
}

fn gzip(text: &str) -> Vec<u8> {
    Outcome::of(&mut Command::new("gzip"), text.as_bytes()).ok().stdout
}

fn ways_to_save(text: &str) -> [Vec<u8>; 5] {
    let marked = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    let padded = text.replace('\n', " \n") + "\t\n\n";
    [marked.into(), text.replace('\n', "\r").into(), padded.into(), utf16(text), gzip(text)]
}

#[test]
fn a_list_gives_the_same_items() {
    let print =
        |list: &[u8]| Outcome::of(&mut tablestack(&["exec", "--print", "--each=-", "echo", "{}"]), list);
    let joined = "\u{feff}liver\n\u{feff}côlon 2\n".into();
    for list in
        ways_to_save("liver\ncôlon 2\n").into_iter().chain([joined, "\"liver\"\n\"côlon 2\"\n".into()])
    {
        let item = |line| serde_json::from_str::<Value>(line).unwrap()["exec"]["argv"][1].clone();
        let printed = print(&list).ok().text();
        assert_eq!(Vec::from_iter(printed.lines().map(item)), ["liver", "côlon 2"], "{list:?}");
    }
    print(b"liver\nc\xf4lon\n").fails(2, "line 2").fails(2, "UTF-8");
    print(b"liver\n\"lung, left\"\n").fails(2, "cannot tell");
    print(b"liver,,\nlung,,\n").fails(2, "cannot tell");
    print(b"a\0\n\0").fails(2, "line 1").fails(2, "UTF-8");
}

#[test]
fn a_table_of_one_column_gives_its_values_and_a_wider_one_an_error() {
    let folder = tempfile::tempdir().unwrap();
    let print = |name: &str, list: &str| {
        fs::write(folder.path().join(name), list).unwrap();
        Outcome::of(tablestack(&["exec", "--print", "--each", name, "echo", "{}"]).current_dir(&folder), b"")
    };
    for (name, list, items) in [
        ("a.csv", "\"liver\"\r\n\"lung; \"\"2\"\", left\"\r\n", ["liver", "lung; \"2\", left"]),
        ("a.CSV", "liver,,\n,,\nlung,,\n", ["liver", "lung"]),
        ("a.csv", "liver;;\r\nlung, left;;\r\n;;\r\n", ["liver", "lung, left"]),
        ("a.csv", "\"liver\";\"\"\n\"lung\";\"\"\n", ["liver", "lung"]),
        ("a.csv", "\"liver\" ,\n\"lung\",\n", ["liver", "lung"]),
        ("a.csv", "sep=;\nliver,;\nlung;\n", ["liver,", "lung"]),
        ("a.csv", "sep=,\n\"liver\"\n\"id \"\"G1\"\";\"\n", ["liver", "id \"G1\";"]),
        ("a.csv", "a;b,\nc,\n", ["a;b", "c"]),
        ("a.txt", "liver,1\nlung,2\n", ["liver,1", "lung,2"]),
        ("a.tsv", "\"liver\"\t\n\"lung\"\t\n", ["liver", "lung"]),
        ("a.sql", "select 1;\nselect 2;\n", ["select 1;", "select 2;"]),
        ("a.txt", "\"liver\"\nlung,\n", ["\"liver\"", "lung,"]),
    ] {
        let printed = print(name, list).ok().text();
        let item = |line| serde_json::from_str::<Value>(line).unwrap()["exec"]["argv"][1].clone();
        assert_eq!(Vec::from_iter(printed.lines().map(item)), items);
    }
    print("a.csv", "liver\n\n\"lung\nleft\"\n").fails(2, "line 3").fails(2, "past the line's end");
    for (list, line, cause) in [
        ("liver,1\n,\nlung,2\n", 1, "second column"),
        ("liver,\n\"lung\",2\n", 2, "second column"),
        ("\"liver\";\"1\"\nlung;2\n", 1, "second column"),
        ("liver\t1\nlung\t2\n", 1, "second column"),
        (",liver\n,lung\n", 1, "second column"),
        ("liver\t\n\tlung\n", 2, "second column"),
        ("liver\nlung, left\n", 2, "second column"),
        ("sep=|\nliver|1\n", 2, "second column"),
        ("liver;;\nlung\n", 2, "unequal width"),
        ("Samples\n\nliver,\nlung,\n", 3, "unequal width"),
        ("\"liver\"s\n", 1, "follows its quoted value"),
    ] {
        print("a.csv", list).fails(2, &format!("line {line} of a.csv")).fails(2, cause);
    }
}

#[test]
fn statements_give_the_same_answers() {
    let cluster = Cluster::start(&LONE);
    for script in ways_to_save("-- a comment\nselect 'é' as a;\nselect 2 as b\n") {
        assert_eq!(cluster.run_with_input(&["sql", "--format=csv"], &script).ok().text(), "a\né\nb\n2\n");
    }
}

#[test]
fn a_cluster_whose_files_an_editor_has_saved_starts_and_keeps_its_revocations() {
    let cluster = Cluster::start(&LONE);
    cluster.run(&["credentials", "issue", "submitter", "alice"]).ok();
    cluster.down().ok();
    let alice = cluster.access("alice.toml");
    let entry = format!("{}\t{} \n\n# She has left.\n", alice.cluster, alice.credential().unwrap());
    fs::write(cluster.path("revoked"), &entry).unwrap();
    for file in ["access.toml", "alice.toml", "worker.toml", "store.toml", "authority.toml", "revoked"] {
        let path = cluster.path(file);
        fs::write(&path, utf16(&fs::read_to_string(&path).unwrap())).unwrap();
    }
    cluster.heal();
    assert_eq!(cluster.with_job("run", "job", [json!({"id": "a", "sim": {}})]).ok().json()["done"], 1);
    assert!(
        cluster.run(&["fs", "ls", "/", "--cluster", &cluster.path("alice.toml")]).stderr.contains("revoked")
    );

    for list in ways_to_save(&entry) {
        fs::write(cluster.path("revoked"), list).unwrap();
        assert!(cluster.run(&["credentials", "list"]).ok().text().contains("revoke again"));
    }
    fs::write(cluster.path("revoked"), entry + "alice\n").unwrap();
    cluster.run(&["credentials", "list"]).fails(1, "line 4");
}

#[test]
fn the_tasks_of_a_packed_job_file_are_estimated_by_its_text() {
    let cluster = Cluster::start(&LONE);
    let job = String::from_iter((0..5_000).map(|id| format!("{{\"id\":\"{id:04}\",\"sim\":{{}}}}\n")));
    fs::write(cluster.path("job.gz"), gzip(&job)).unwrap();
    let mut slowly = cluster.command(&["submit", &cluster.path("job.gz"), "--name=job", "--rate=2"]);
    let slowly = Background::start(slowly.stderr(Stdio::null()));
    eventually("it has begun", || cluster.done("job") > Some(0));
    assert_eq!(cluster.report("job").unwrap()["expected_tasks"], 5_000);
    drop(slowly);
    let resumed = cluster.run_with_input(&["run", "-", "--name=job", "--json"], &utf16(&job));
    assert_eq!(resumed.ok().json()["done"], 5_000);
}
