//! An unsafe recovery is started on each survivor's machine, and repairs the cluster before it serves.

use crate::driving::Background;
use crate::harness::{Cluster, Outcome, eventually, files_under, noise};
use serde_json::json;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::process::{Command, Stdio};

impl Cluster {
    /// The command that gives up the `lost` stores, with the data folders of all the others.
    pub fn abandoning(&self, lost: &[&str]) -> Command {
        let mut command = self.command(&[&["node", "abandon", "--accept-data-loss"], lost].concat());
        let survivors = (1..10).map(|node| format!("store-{node}")).filter(|name| !lost.contains(&&**name));
        let folders = survivors.map(|name| self.path(&name)).filter(|folder| File::open(folder).is_ok());
        command.args(folders.map(|folder| format!("--data={folder}")));
        command
    }

    pub fn abandon(&self, lost: &[&str]) -> Outcome {
        Outcome::of(&mut self.abandoning(lost), &[])
    }
}

#[test]
fn an_unsafe_recovery_begins_only_once_it_is_started_in_the_folder_of_every_survivor() {
    let cluster = Cluster::start(&["--stores=4", "--workers=0", "--partitions=4"]);
    cluster.put("/file", b"saved");
    cluster.await_health();
    cluster.kill(&["store-2", "store-3"]);
    let abandon = ["node", "abandon", "store-2", "store-3", "--accept-data-loss"];
    let on = |store: &str| cluster.command(&[&abandon[..], &["--data", &cluster.path(store)]].concat());
    cluster.run(&abandon).fails(2, "add `--data FOLDER`");
    Outcome::of(&mut on("logs"), &[]).fails(2, "belongs to no store");
    Outcome::of(&mut on("store-2"), &[]).fails(2, "which is to be abandoned");
    cluster
        .run(&[&abandon[..], &["--data", &cluster.path("store-1"), "--timeout=4"]].concat())
        .fails(3, "runs for store-4 too");
    assert!(cluster.status()["repair"].is_null());

    let mut first = Background::start(on("store-1").stdout(Stdio::null()).stderr(Stdio::null()));
    assert!(Outcome::of(&mut on("store-4"), &[]).ok().text().contains("The cluster is repaired"));
    assert!(first.0.wait().unwrap().success());
    assert_eq!(cluster.get("/file"), b"saved");
}

#[test]
fn all_that_was_saved_before_a_loss_is_kept_and_gives_its_disk_back_when_it_is_deleted() {
    let cluster = Cluster::start(&["--stores=4", "--workers=1", "--partitions=8", "--checkpoint-after=1M"]);
    let (large, body) = (noise(1, 20 << 20), "x".repeat(5000));
    cluster.put("/directory/large", &large);
    cluster.run(&["mail", "send", "box", &body]).ok();
    cluster.with_job("run", "job", [json!({"id": "task", "exec": {"argv": ["echo", body]}})]).ok();
    cluster.session().await_rows("select count(*) from sys.lent_names where exclusive", "0");
    cluster.await_health();
    // Store 1 lags while the partitions send each other mail, so some lose what others have acted on.
    cluster.kill(&["store-1"]);
    cluster.with_client(async |client| {
        for number in 0..16 {
            let relay = client.mailbox(&format!("in{number}"));
            relay.commit(relay.peek(1).await?.step().send(&format!("out{number}"), "x")).await?;
        }
        Ok(())
    });
    cluster.kill(&["store-2", "store-3"]);
    let _lagging = cluster.start_store_on(1, "store-1");
    eventually("the cluster is recovered", || cluster.abandon(&["store-2", "store-3"]).code == Some(0));

    assert!(cluster.get("/directory/large") == large);
    assert_eq!(cluster.status()["repair"]["bytes_freed"], 0);
    assert!(cluster.run(&["task", "log", "job", "task"]).ok().text().contains(&body));
    assert!(cluster.run(&["mail", "receive", "box"]).ok().text().contains(&body));
    cluster.run(&["job", "rm", "job"]).ok();
    cluster.run(&["fs", "rm", "--recursive", "/directory"]).ok();
    cluster
        .session()
        .await_rows("select (select count(*) from sys.blobs) + (select count(*) from sys.names)", "0");
    eventually("the disk is given back", || {
        let logs =
            ["store-1", "store-4"].map(|store| files_under(&cluster.node(store).data.join("blob_logs")));
        logs.iter().flatten().filter_map(|file| Some(file.metadata().ok()?.blocks() * 512)).sum::<u64>()
            < 10 << 20
    });
}
