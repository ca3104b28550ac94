//! Links, modes and pipes, as tools use them and as the other interfaces see them. Also what an append costs.

use super::Mount;
use crate::harness::{Cluster, Outcome, noise};
use serde_json::json;
use std::fs;
use std::process::Command;

const TOOLS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/mount/tools.sh");

#[test]
fn tar_cp_rsync_git_make_and_venv_work_across_two_mounts() {
    let cluster = Cluster::start(&["--workers=0"]);
    let Some([here, there]) = &Mount::pair(&cluster) else { return };
    for scenario in ["replaced_paths", "copies", "builds"] {
        let local = cluster.path(scenario);
        fs::create_dir(&local).unwrap();
        Outcome::of(Command::new(TOOLS).args([scenario, &here.folder, &there.folder, &local]), b"").ok();
    }
}

#[test]
fn no_other_interface_takes_a_link_or_a_pipe_for_an_empty_file() {
    let cluster = Cluster::start(&[]);
    let Some(mount) = Mount::new(&cluster, "here", &[]) else { return };
    mount.shell("mkdir d; echo text > d/file; chmod 600 d/file; ln -s file d/link; mkfifo d/pipe").ok();
    cluster.run(&["fs", "get", "/d/link", "-"]).fails(1, "is a symbolic link to \"file\"");
    cluster.run(&["fs", "get", "/d/pipe", "-"]).fails(1, "is a pipe");
    cluster.run(&["fs", "get", "--recursive", "/d", &cluster.path("copy")]).fails(1, "is a symbolic link");
    assert_eq!(cluster.run(&["fs", "stat", "--json", "/d/link"]).ok().json()["target"], "file");
    let kinds = "select string_agg(kind || coalesce(target, ''), ' ' order by path) from files";
    assert_eq!(cluster.session().query(kinds), "file linkfile pipe");

    let task = |n: usize| {
        let inputs = [json!({"in": "/d/link"}), json!({"in/": "/d"})];
        match inputs.get(n) {
            Some(inputs) => json!({"id": format!("t{n}"), "exec": {"argv": ["true"], "inputs": inputs}}),
            None => json!({"id": format!("t{n}"), "sim": {"reads": ["/d/link"]}}),
        }
    };
    cluster.with_job("run", "readers", (0..12).map(task)).fails(1, "");
    let refused = "select count(*) from tasks where state = 'failed' and error like '%is a symbolic link%'";
    assert_eq!(cluster.session().query(refused), "12");

    cluster.run_with_input(&["fs", "put", "--force", "-", "/d/file"], b"new").ok();
    assert_eq!(mount.shell("stat -c %a d/file; cat d/link").ok().text(), "600\nnew");
}

#[test]
fn an_append_to_a_large_file_keeps_its_blocks() {
    let cluster = Cluster::start(&["--workers=0"]);
    let Some([here, there]) = &Mount::pair(&cluster) else { return };
    let upload = |path: &str| {
        let node = cluster.with_client(async |client| Ok(client.files().stat(&path.parse()?).await?));
        let Some(tablestack_protocol::content::Content::Large(large)) = node.content else { panic!() };
        large.upload
    };
    let start = noise(1, (2 << 20) - 2);
    cluster.put("/a/log", &start);
    let first = upload("/a/log");
    here.shell("printf 12 >> a/log; mkdir b; mv a/log b/log").ok();
    let other = &there.folder;
    here.shell(&format!("exec 3>> b/log; printf 34 >> {other}/b/log; printf 56 >&3; printf 78 >&3")).ok();
    assert!(cluster.get("/b/log") == [&start[..], b"12345678"].concat());
    assert_eq!(upload("/b/log"), first);

    let edit = "f = open('b/log', 'r+b', 0); f.write(b'x'); f.seek(0, 2); f.write(b'9'); f.close()";
    there.shell(&format!("python3 -c \"{edit}\"")).ok();
    assert!(cluster.get("/b/log") == [b"x", &start[1..], b"123456789"].concat());
}
