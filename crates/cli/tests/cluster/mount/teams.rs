//! Teams' directories on a mount.

use super::Mount;
use crate::harness::Cluster;

#[test]
fn a_teams_directory_is_closed_to_mounts_that_were_inside_and_its_own_go_on() {
    let cluster = Cluster::with_teams(&["--workers=0"]);
    let mount = |who: &str| Mount::new(&cluster, who, &["--cluster", &cluster.path(&format!("{who}.toml"))]);
    let (Some(ann), Some(bob)) = (mount("ann"), mount("bob")) else { return };
    let close = |team: &str| {
        let (program, access) = (env!("CARGO_BIN_EXE_tablestack"), cluster.path("access.toml"));
        format!("{program} --cluster {access} team set {team} --directory /{team} >/dev/null")
    };
    let across = format!(
        "cd vision/deep; exec 3<small 4>>log; echo a >&4; {}; cat <&3; flock 3; echo b >&4; exec 4>&-; cat log; ls",
        close("speech")
    );
    assert_eq!(ann.shell(&across).ok().text(), "husha\nb\nlarge\nlog\nsmall\n");

    bob.shell(&format!("cd vision/deep; cat small; {}; ls", close("vision"))).fails(2, "Permission denied");
    for script in [
        "cat vision/deep/small",
        "touch vision/new",
        "mv vision mine",
        "mv open/large vision",
        "rmdir vision",
    ] {
        bob.shell(script).fails(1, "Permission denied");
    }
    let listing = bob.shell("ls -l; echo a > speech/a; cat speech/a; cmp open/large open/large").ok().text();
    assert!(listing.contains("d---------") && listing.ends_with("vision\na\n"), "{listing}");
    ann.shell("mv open vision/open; cmp -s vision/open/large vision/deep/large || ls vision/open/large").ok();

    cluster.run(&["team", "set", "speech", "--bytes=1K"]).ok();
    bob.shell("dd if=/dev/zero of=speech/big bs=2K count=1 conv=fsync").fails(1, "Disk quota exceeded");
}

#[test]
fn a_lock_outlasts_the_closing_of_its_directory_as_on_a_local_disk() {
    let cluster = Cluster::with_teams(&["--workers=0"]);
    let mount = |who: &str| Mount::new(&cluster, who, &["--cluster", &cluster.path(&format!("{who}.toml"))]);
    let (Some(ann), Some(bob)) = (mount("ann"), mount("bob")) else { return };
    let admin = format!("{} --cluster {}", env!("CARGO_BIN_EXE_tablestack"), cluster.path("access.toml"));

    let local = cluster.path("local");
    let on_disk = format!(
        "mkdir {local}; exec 3>{local}/lock 4<{local}/lock; flock 3; chmod 0 {local}; flock -n 4 || echo held; chmod 700 {local}"
    );
    assert_eq!(bob.shell(&on_disk).ok().text(), "held\n");

    let (hers, id) =
        (format!("{}/vision/deep/small", ann.folder), cluster.access("bob.toml").credential().unwrap());
    let on_mounts = format!(
        "exec 3<vision/deep/small; flock 3; {admin} team set vision --directory /vision >/dev/null; \
         flock -n {hers} true || echo held; \
         {admin} credentials revoke {id} >/dev/null; flock -w 100 {hers} echo taken"
    );
    assert_eq!(bob.shell(&on_mounts).ok().text(), "held\ntaken\n");
}

#[test]
fn an_open_file_is_followed_to_its_new_place_beside_a_closed_directory() {
    let cluster = Cluster::with_teams(&["--workers=0"]);
    let Some(bob) = Mount::new(&cluster, "bob", &["--cluster", &cluster.path("bob.toml")]) else { return };
    let admin = format!("{} --cluster {}", env!("CARGO_BIN_EXE_tablestack"), cluster.path("access.toml"));
    let close = |team| format!("{admin} team set {team} --directory /{team} >/dev/null");
    for (path, meanwhile, target) in [
        ("work/run/log", format!("{admin} fs mv /work/run /work/old; {}", close("vision")), "/work/old/log"),
        ("logs/now/log", format!("{admin} fs mv /logs/now/log /archive/2027/log"), "/archive/2027/log"),
        ("a/b/c/log", format!("{}; {admin} fs mv /a/b/c/log /a/d/log", close("speech")), "/a/d/log"),
    ] {
        cluster.put(&format!("/{path}"), b"began\n");
        bob.shell(&format!("exec 3>>{path}; {meanwhile}; echo ended >&3; sync /dev/fd/3; flock 3")).ok();
        assert_eq!(cluster.get(target), b"began\nended\n", "{path}");
    }
}
