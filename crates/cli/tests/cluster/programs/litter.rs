//! Clearing a program's folder harms nothing else.

use super::script;
use crate::harness::{Cluster, eventually, files_under, report_untested};
use crate::process::Process;
use serde_json::json;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

#[test]
fn what_a_program_has_mounted_in_its_folder_is_not_deleted() {
    let cluster = Cluster::start(&["--workers=0", "--partitions=1"]);
    let (scratch, shared) = (cluster.path("scratch"), cluster.path("shared"));
    fs::create_dir(&scratch).and_then(|()| fs::create_dir_all(format!("{shared}/1"))).unwrap();
    fs::write(format!("{shared}/1/data"), "kept").unwrap();
    let worker = cluster.start_worker(&["--scratch", &scratch, "--slots=1"]);
    let run = |script: &str| cluster.run(&["exec", "--", "sh", "-c", script]);
    if run(&format!("mkdir ref && mount --bind {shared} ref && umount ref")).code != Some(0) {
        return report_untested("programs that may mount");
    }
    for place in ["ref", "deep/ref", "$PWD", "$(dirname $PWD)"] {
        run(&format!("mkdir -p ref deep/ref && touch deep/litter && mount --bind {shared} {place}")).ok();
        run(r#"[ -z "$(ls -A)" ] && [ "$(ls .. | wc -l)" = 2 ]"#).ok();
    }
    assert!(worker.terminate());
    assert_eq!(files_under(Path::new(&shared)).len(), 1);
}

#[test]
fn a_worker_clears_a_folder_of_any_depth_for_a_keeper_that_was_killed() {
    const DIG: &str = "import os
for _ in range(20_000): os.mkdir('d'); os.chdir('d')";
    let cluster = Cluster::start(&["--workers=0", "--partitions=1"]);
    let scratch = cluster.path("scratch");
    fs::create_dir(&scratch).unwrap();
    let mut worker = cluster.start_worker(&["--scratch", &scratch]);
    let task = script("deep", r#"python3 -c "$DIG" && kill -9 $PPID"#, json!({"env": {"DIG": DIG}}));
    cluster.with_job("submit", "deep", [task]).ok();
    let is_clear = || fs::read_dir(&scratch).unwrap().next().is_none();
    eventually("the task has failed, and its folder has gone", || {
        assert!(worker.0.try_wait().unwrap().is_none(), "the worker has died");
        cluster.explain("deep", "deep")["state"] == "failed" && is_clear()
    });
    cluster.run(&["exec", "--", "true"]).ok();
}

#[test]
fn root_does_not_empty_a_folder_that_a_program_has_put_in_the_place_of_its_own() {
    if !rustix::process::geteuid().is_root() {
        return report_untested("root");
    }
    let cluster = Cluster::start(&["--workers=0", "--partitions=1"]);
    let scratch = cluster.path("scratch");
    fs::create_dir_all(format!("{scratch}/roots")).unwrap();
    fs::write(format!("{scratch}/roots/precious"), "kept").unwrap();
    fs::set_permissions(cluster.path(""), Permissions::from_mode(0o755)).unwrap();
    fs::set_permissions(&scratch, Permissions::from_mode(0o777)).unwrap();
    let worker = cluster.start_worker(&["--scratch", &scratch, "--run-as=nobody"]);
    let swap = r#"
        home=$(dirname $PWD); cd $home/..; mv $home aside; mv roots $home
        cat /proc/$PPID/stat > keeper; kill -9 $PPID"#;
    cluster.with_job("run", "swap", [script("t", swap, json!({}))]).fails(1, "failed");
    let keeper = Process::described_by(&fs::read_to_string(format!("{scratch}/keeper")).unwrap());
    // It is reaped only after its folder has been seen to.
    eventually("the keeper has gone", || !keeper.exists());
    assert!(worker.terminate() && !Path::new(&scratch).join("roots").exists());
    assert_eq!(files_under(Path::new(&scratch)).len(), 2);
}
