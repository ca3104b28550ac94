//! A lone store that is short of disk, or of open files.

use crate::driving::Background;
use crate::harness::{Cluster, eventually, noise};
use std::process::{Command, Stdio};

/// Starts the cluster's only store by hand.
fn start_store(cluster: &Cluster, open_files: u32, reserve: &str) -> Background {
    let flags = format!("--node=1 --replica-threads=2 --disk-reserve={reserve}");
    let mut command = Command::new("sh");
    command.args(["-c", &format!("ulimit -n {open_files} && exec $0 store --data $1 --config $2 {flags}")]);
    command
        .arg(cluster.command(&[]).get_program())
        .args(["store-1", "store.toml"].map(|it| cluster.path(it)));
    Background::start(command.stderr(Stdio::null()))
}

#[test]
fn a_full_store_lets_a_mailbox_with_a_large_state_be_emptied() {
    let (cluster, state) = (Cluster::start(&["--stores=1", "--workers=0"]), noise(1, 20_000));
    cluster.with_client(async |client| {
        let mailbox = client.mailbox("box");
        mailbox.commit(mailbox.peek(0).await?.step().state(state.clone())).await?;
        Ok(mailbox.send("test", "letter").await?)
    });
    cluster.kill_all();
    let _store = start_store(&cluster, 1024, "1000000G");
    eventually("the store is full", || cluster.run(&["status"]).stderr.contains("short of disk"));
    assert_eq!(cluster.run(&["mail", "receive", "box"]).ok().text(), "letter\n");
    cluster.with_client(async |client| {
        let left = client.mailbox("box").peek(1).await?;
        assert!(left.waiting == 0 && left.state == state);
        Ok(())
    });
}

#[test]
fn the_segments_of_many_terms_do_not_use_up_the_open_files() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0", "--partitions=32"]);
    cluster.kill_all();
    for round in 1..=9 {
        let _store = start_store(&cluster, 256, "16M");
        cluster.with_client(async |client| {
            let names = (0..200).map(|number| format!("box{number}"));
            let one_each =
                std::collections::BTreeMap::from_iter(names.map(|it| (client.map().home_of(&it), it)));
            let send_and_read = async |name: &String| {
                client.mailbox(name).send("test", noise(round, 2000)).await?;
                client.mailbox(name).peek(99).await
            };
            for delivery in futures::future::try_join_all(one_each.values().map(send_and_read)).await? {
                assert_eq!(delivery.letters.len() as u64, round);
            }
            Ok(())
        });
    }
}
