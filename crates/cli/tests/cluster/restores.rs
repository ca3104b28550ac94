//! Folders from different times are not served as one cluster.

use crate::damage::{SCRUB_NEVER, Spot};
use crate::driving::Background;
use crate::harness::{Cluster, DEADLINE, eventually, files_under, noise};
use crate::sql::Session;
use std::fs;
use std::process::{Command, Stdio};
use tablestack::local::choose_ports;
use tablestack_client::Error;
use tablestack_client::mail::LostMail;
use tablestack_protocol::mail::MailRefusal;
use tablestack_protocol::{Inode, PartitionId, Refusal};

const OUT_OF_STEP: &str = "the partitions come from different times";

impl Cluster {
    /// Each partition has one replica, so which folder has it decides its age.
    fn with_two_stores() -> Cluster {
        Cluster::start(&["--stores=2", "--replicas=1", "--workers=0"])
    }

    fn back_up(&self, stores: &[&str]) {
        self.down().ok();
        stores.iter().for_each(|store| copy(&self.path(store), &self.path(&format!("backup-of-{store}"))));
        self.heal();
    }

    /// The stores are stopped only when their greetings have arrived and been dropped.
    fn restore(&self, stores: &[&str]) {
        let waiting = "select count(*) from sys.outbox_batches";
        eventually("the outboxes are empty", || {
            self.run(&["sql", "--format=csv", waiting]).text().lines().last() == Some("0")
        });
        self.put_back(stores);
    }

    fn put_back(&self, stores: &[&str]) {
        self.down().ok();
        stores.iter().for_each(|store| copy(&self.path(&format!("backup-of-{store}")), &self.path(store)));
    }

    pub fn await_out_of_step(&self) {
        self.up_with(&[]);
        self.await_notice();
    }

    fn await_notice(&self) {
        eventually("every partition has noticed", || {
            // `up` waits only for most stores, and `status` trusts no map that lacks a listed store which is silent.
            let status = self.run(&["status", "--json"]);
            if status.stderr.contains("have never heard of") {
                return false;
            }
            let partitions = status.json()["partitions"].as_array().cloned().unwrap_or_default();
            !partitions.is_empty() && partitions.iter().all(|it| it["stuck"]["why"] == "out_of_step")
        });
    }
}

fn copy(from: &str, to: &str) {
    let _ = fs::remove_dir_all(to);
    assert!(Command::new("cp").args(["-a", from, to]).status().unwrap().success());
}

#[test]
fn a_restore_beside_a_store_that_has_joined_since_is_named_and_not_served() {
    let (cluster, initial) = (Cluster::with_two_stores(), ["store-1", "store-2"]);
    let paths = Vec::from_iter((0..6).map(|number| format!("/{number}/file")));
    paths.iter().for_each(|path| cluster.put(path, b"backup"));
    let whole = ["store-1", "store-2", "access.toml", "nodes.json"];
    cluster.back_up(&whole);
    cluster.up_with(&["--add-stores=1"]).ok();
    eventually("the new store leads", || (0..5).any(|partition| cluster.leader(partition) == "store-3"));
    cluster.run(&["node", "settle"]).ok();
    paths
        .iter()
        .for_each(|path| _ = cluster.run_with_input(&["fs", "put", "--force", "-", path], b"mistake").ok());

    cluster.restore(&initial);
    cluster.await_out_of_step();
    cluster.run(&["status"]).fails(3, OUT_OF_STEP).fails(3, "keep store-3 stopped");
    cluster.run(&["fs", "get", &paths[0], "-", "--timeout=1"]).fails(3, "");

    cluster.put_back(&whole);
    // Or `up` would start the third store again.
    fs::remove_file(cluster.path("joined.json")).unwrap();
    cluster.heal();
    assert_eq!(cluster.nodes().iter().filter(|node| node.role == "store").count(), 2);
    paths.iter().for_each(|path| assert_eq!(cluster.get(path), b"backup"));
}

#[test]
fn status_names_the_store_that_alone_was_restored() {
    let (cluster, stores) = (Cluster::with_two_stores(), ["store-1", "store-2"]);
    cluster.back_up(&stores);
    cluster.restore(&["store-2"]);
    // The second time, all partitions have known it since before their start.
    for _ in 0..2 {
        cluster.await_out_of_step();
        cluster.run(&["status"]).fails(3, "The data on store-2 is older than the rest");
        cluster.down().ok();
    }
}

#[test]
fn a_client_that_has_run_through_a_restore_makes_no_query_stale() {
    let (cluster, stores) = (Cluster::with_two_stores(), ["store-1", "store-2"]);
    let count = |session: &mut Session| session.query("select count(*) from mailboxes");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    cluster.back_up(&stores);
    let mut session = cluster.session();
    (0..50).for_each(|_| _ = count(&mut session));
    let client =
        runtime.block_on(tablestack::global::connect(&cluster.access("access.toml"), DEADLINE)).unwrap();
    runtime.block_on(client.mailbox("undone").send("test", "")).unwrap();

    cluster.put_back(&stores);
    cluster.heal();
    let mut session = cluster.session();
    for saved in 1..=8 {
        runtime.block_on(client.mailbox(&saved.to_string()).send("test", "")).unwrap();
        assert_eq!(count(&mut session), saved.to_string());
    }
}

#[test]
fn partitions_that_are_out_of_step_go_on_by_unsafe_recovery_and_a_lost_body_is_reported_and_holds_up_no_mailbox()
 {
    let cluster = Cluster::with_two_stores();
    cluster.back_up(&["store-2"]);
    let mailbox_on = |store: &str| {
        let map = cluster.with_client(async |client| Ok(client.map()));
        let is_there = |home: PartitionId| *map.stores[&map.partitions[&home].replicas[0]].name == *store;
        (0..).map(|number| format!("box{number}")).find(|name| is_there(map.home_of(name))).unwrap()
    };
    let (relay, receiver) = (mailbox_on("store-2"), mailbox_on("store-1"));
    cluster.with_client(async |client| {
        let (relay, long) = (client.mailbox(&relay), || vec![1; 2000]);
        let step = relay.peek(1).await?.step().send(&receiver, long()).send(&receiver, "short");
        relay.commit(step.send(&receiver, long()).send(&receiver, long())).await?;
        Ok(client.mailbox(&receiver).receive(1).await.map(drop)?)
    });

    cluster.restore(&["store-2"]);
    cluster.await_out_of_step();
    cluster.abandon(&[]).ok();
    cluster.await_health();
    cluster.with_client(async |client| {
        let mailbox = || client.mailbox(&receiver);
        mailbox().send("test", "new").await?;
        let refused = mailbox().receive(10).await.unwrap_err();
        assert!(
            matches!(refused.named(), Some(LostMail::Bodies { count: 1, sender, .. }) if sender == relay)
        );
        let delivery = mailbox().receive(10).await?;
        assert_eq!(Vec::from_iter(delivery.letters.iter().map(|letter| &letter.body)), ["short"]);
        assert_eq!(delivery.waiting, 4);
        Ok(mailbox().commit(delivery.step()).await?)
    });
    let receive = ["mail", "receive", &receiver];
    for _ in 0..2 {
        cluster.run(&["mail", "receive", &receiver, "--peek"]).fails(1, "has lost the bodies");
        cluster.run(&receive).fails(1, "has lost the bodies");
    }
    assert_eq!(cluster.run(&receive).ok().text(), "new\n");
    assert_eq!(cluster.with_client(async |client| Ok(client.mailbox(&receiver).peek(10).await?)).waiting, 0);
}

#[test]
fn a_step_from_before_an_unsafe_recovery_consumes_no_message_from_after_it() {
    let cluster = Cluster::with_two_stores();
    let map = cluster.with_client(async |client| Ok(client.map()));
    let mailbox = |stem: &str, store: &str| {
        let is_there = |home: PartitionId| *map.stores[&map.partitions[&home].replicas[0]].name == *store;
        (0..).map(|number| format!("{stem}{number}")).find(|name| is_there(map.home_of(name))).unwrap()
    };
    let (old, new, witness) =
        (mailbox("old", "store-2"), mailbox("new", "store-2"), mailbox("far", "store-1"));
    let send = |mailbox: &str, body| _ = cluster.run(&["mail", "send", mailbox, body]).ok();
    let receive = |mailbox: &str| cluster.run(&["mail", "receive", mailbox]).ok().text().to_string();
    send(&old, "consumed");
    receive(&old);
    cluster.back_up(&["store-2"]);
    let held = [old, new].map(|name| {
        send(&name, "undone");
        (cluster.with_client(async |client| Ok(client.mailbox(&name).receive(10).await?)), name)
    });
    cluster.with_client(async |client| {
        let relay = client.mailbox(&mailbox("relay", "store-2"));
        Ok(relay.commit(relay.peek(1).await?.step().send(&witness, "puts them out of step")).await?)
    });
    receive(&witness);

    cluster.restore(&["store-2"]);
    cluster.await_out_of_step();
    cluster.abandon(&[]).ok();
    cluster.await_health();
    for (delivery, name) in held {
        send(&name, "later");
        let stale =
            cluster.with_client(async |client| Ok(client.mailbox(&name).commit(delivery.step()).await));
        assert!(matches!(stale.unwrap_err().named(), Some(MailRefusal::MailboxChanged(_))));
        assert_eq!(receive(&name), "later\n");
    }
}

#[test]
fn a_body_that_is_damaged_after_an_unsafe_recovery_stays_in_its_mailbox() {
    let cluster = Cluster::start(&["--partitions=1", "--workers=0", SCRUB_NEVER]);
    cluster.kill(&["store-2", "store-3"]);
    eventually("the others are abandoned", || cluster.abandon(&["store-2", "store-3"]).code == Some(0));
    let body = "x".repeat(20_000);
    cluster.run(&["mail", "send", "box", &body]).ok();
    let segment = Spot::at_start_of_blob_log(&cluster, "store-1", 1);
    let intact = fs::read(&segment.path).unwrap();
    assert!(segment.damage());
    cluster.with_client(async |client| {
        let refused = client.mailbox("box").receive(1).await.map(drop);
        assert!(matches!(refused, Err(Error::Refused(Refusal::NoBytes))), "{refused:?}");
        Ok(())
    });

    fs::write(&segment.path, intact).unwrap();
    assert!(cluster.run(&["mail", "receive", "box"]).ok().text().contains(&body));
}

impl Cluster {
    /// A name in a new directory that this store has made.
    fn name_on(&self, store: &str) -> String {
        let is_made_there = |path: &String| {
            self.run(&["fs", "mkdir", path]).ok();
            let inode = self.session().query(&format!("select inode from directories where path = '{path}'"));
            self.leader(Inode(inode.parse().unwrap()).maker().0.into()) == store
        };
        (0..200).map(|number| format!("/{store}-{number}")).find(is_made_there).unwrap() + "/it"
    }

    /// A directory is moved, and the home of its old name loses that. Returns both names.
    fn lose_half_a_move(&self, prepare: impl FnOnce(&str)) -> (String, String) {
        let await_returns =
            || self.session().await_rows("select count(*) from sys.lent_names where exclusive", "0");
        let (old, new) = (self.name_on("store-1"), self.name_on("store-2"));
        self.put(&format!("{old}/below/file"), b"saved");
        prepare(&old);
        await_returns();
        self.back_up(&["store-1"]);
        self.run(&["fs", "mv", &old, &new]).ok();
        await_returns();
        self.restore(&["store-1"]);
        self.await_out_of_step();
        (old, new)
    }
}

#[test]
fn an_unsafe_recovery_finishes_a_move_that_it_has_half_undone() {
    for was_moved_before in [false, true] {
        let cluster = Cluster::with_two_stores();
        let (old, new) = cluster.lose_half_a_move(|old| {
            for (from, to) in [(old, "/away"), ("/away", old)].into_iter().filter(|_| was_moved_before) {
                cluster.run(&["fs", "mv", from, to]).ok();
            }
        });
        let told = cluster.abandon(&[]).ok().text();
        cluster.await_health();
        assert_eq!(cluster.session().query("select path from files"), format!("{new}/below/file"));
        assert_eq!(cluster.get(&format!("{new}/below/file")), b"saved");
        assert!(told.contains("second names taken from directories: 1"), "{told}");
        cluster.run(&["fs", "stat", &old]).fails(1, &old);
    }
}

#[test]
fn small_files_that_an_unsafe_recovery_brings_back_without_their_bytes_are_named_until_they_are_deleted() {
    let cluster = Cluster::with_two_stores();
    let (folder, mut session) = (cluster.name_on("store-1"), cluster.session());
    // Both names are on store-1, and only one file's bytes.
    for (name, store, place) in
        [("whole", "store-1", &folder), ("gone", "store-2", &cluster.name_on("store-2"))]
    {
        let mut paths = (0..).map(|number| format!("{place}-{number}"));
        eventually("the bytes are on that store", || {
            let path = paths.next().unwrap();
            cluster.put(&path, b"small");
            let owner = session.query(&format!("select partition_id from blocks where path = '{path}'"));
            let is_there = cluster.leader(owner.parse().unwrap()) == store;
            is_there.then(|| cluster.run(&["fs", "mv", &path, &format!("{folder}/{name}")]).ok()).is_some()
        });
    }
    session.await_rows("select count(*) from sys.lent_names where exclusive", "0");
    cluster.back_up(&["store-1"]);
    let (gone, blobs) = (format!("{folder}/gone"), "select count(*) from sys.blobs");
    let left = cluster.session().query(&format!("select ({blobs}) - 1"));
    cluster.run(&["fs", "rm", &gone]).ok();
    cluster.session().await_rows(blobs, &left);
    cluster.session().await_rows("select count(*) from sys.lent_names where exclusive", "0");
    cluster.restore(&["store-1"]);
    cluster.await_out_of_step();
    cluster.abandon(&[]).ok();
    cluster.await_health();

    let warning = format!("no store has the bytes of {gone};");
    eventually("status names it", || cluster.run(&["status"]).stderr.contains(&warning));
    let mut session = cluster.session();
    assert_eq!(session.query("select path from blocks where lost"), gone);
    assert_eq!(session.query(&format!("select bytes from blocks where path = '{gone}'")), "");
    cluster.run(&["fs", "rm", &gone]).ok();
    eventually("nothing is lost", || !cluster.run(&["status"]).stderr.contains("no store has the bytes"));
    assert_eq!(cluster.get(&format!("{folder}/whole")), b"small");
}

#[test]
fn no_client_sees_two_names_though_sql_does_not_work_and_the_recovery_is_interrupted() {
    let cluster = Cluster::with_two_stores();
    let (old, new) = cluster.lose_half_a_move(|_| {});
    cluster.down().ok();
    let start_hurried = || {
        ["1", "2"].map(|node| {
            let (config, data) = (cluster.path("store.toml"), cluster.path(&format!("store-{node}")));
            let mut store = cluster.command(&["store", "--config", &config, "--node", node, "--data", &data]);
            let log = fs::File::create(cluster.path(&format!("logs/hurried-{node}.log"))).unwrap();
            Background::start(store.args(["--sql-timeout=0.000001", "--disk-reserve=16M"]).stderr(log))
        })
    };
    let hurried = start_hurried();
    cluster.await_notice();
    let command = Background::start(cluster.abandoning(&[]).stderr(Stdio::null()));
    eventually("the repair has begun", || !cluster.status()["repair"].is_null());
    drop((command, hurried));

    let _hurried = start_hurried();
    cluster.run(&["fs", "rm", &format!("{old}/below/file")]).fails(1, &old);
    assert_eq!(cluster.get(&format!("{new}/below/file")), b"saved");
    cluster.await_health();
    assert_eq!(cluster.status()["repair"]["names_dropped"], 1);
    // A cluster that has had a recovery can be repaired again.
    assert!(cluster.abandon(&[]).ok().text().contains("second names taken from directories: 0"));
}

/// The old rows name only the holders that the file has left.
#[test]
fn a_file_that_has_moved_since_the_copy_is_missing_until_its_new_holder_starts() {
    let cluster = Cluster::start(&["--partitions=1", "--workers=0", "--stores=1", "--holders=1"]);
    let bytes = noise(1, 900_000);
    cluster.put("/file", &bytes);
    cluster.run(&["credentials", "issue", "holder", "later"]).ok();
    let address = choose_ports(1, cluster.path("").as_ref()).unwrap().remove(0);
    let (access, data) = (cluster.path("later.toml"), cluster.path("later"));
    let words = ["holder", "--name=later", "--cluster", &access, "--data", &data, "--address", &address];
    let later = Background::start(&mut cluster.command(&words));
    cluster.session().await_rows("select count(*) from holders", "3");
    cluster.back_up(&["store-1"]);
    cluster.run(&["node", "drain", "holder-1"]).ok();
    eventually("the file has left", || files_under(cluster.path("holder-1/volumes").as_ref()).is_empty());
    drop(later);

    cluster.put_back(&["store-1"]);
    cluster.up_with(&[]);
    cluster.run(&["fs", "get", "/file", "-"]).fails(1, "missing on every node that is known to keep them");
    let _later = Background::start(&mut cluster.command(&words));
    eventually("the file is back", || cluster.run(&["fs", "get", "/file", "-"]).stdout == bytes);
}
