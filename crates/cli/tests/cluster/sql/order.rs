//! What was saved in order is in order in every snapshot, and one dead link fails no query.

use crate::harness::{Cluster, DEADLINE, eventually};
use futures::future::BoxFuture;
use futures::{FutureExt, SinkExt, TryFutureExt, stream};
use serde_json::json;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fs, io, thread};
use tablestack_client::files::WriteOptions;
use tablestack_client::network::{Connection, Network};
use tablestack_client::{Client, Options};
use tablestack_faults::cluster::node::Programs;
use tablestack_faults::cluster::{self as cuttable, Size};
use tablestack_net::{Access, Connector};
use tablestack_protocol::PartitionId;
use tablestack_protocol::cluster::{AnnounceUnsureSave, GetEpoch};
use tablestack_protocol::frames::{Ask, Request};
use tablestack_protocol::procedure::Invocation;
use tablestack_sql::client as sql;

/// A client of this network shares no epoch with others, as if it were a process of its own.
struct Apart(Connector);

impl Network for Apart {
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>> {
        Network::connect(&self.0, address)
    }
}

async fn connect_apart(access: &Access) -> anyhow::Result<Client> {
    let addresses: Vec<_> = access.stores.iter().map(Into::into).collect();
    let options = Options { timeout: DEADLINE, seed: rand::random() };
    Ok(Client::connect(Arc::new(Apart(Connector::new(access)?)), &addresses, options).await?)
}

/// One process saves version N of a file, and then another sends message N. Each pair lands on other
/// partitions, and only one runs at a time, since all traffic between stores spreads the epoch.
#[test]
fn no_snapshot_has_a_save_without_the_one_that_another_process_made_before_it() {
    let cluster = Cluster::start(&["--stores=8", "--workers=0", "--replica-threads=1", "--partitions=16"]);
    let (access, mut session) = (cluster.access("access.toml"), cluster.session());
    let mut answers = Vec::new();
    for pair in 0..12 {
        let is_over = AtomicBool::new(false);
        let save_in_order = async || {
            let (writer, mail) = (connect_apart(&access).await?, connect_apart(&access).await?);
            let (path, mailbox) = (format!("/{pair}/file").parse()?, mail.mailbox(&pair.to_string()));
            for version in (1..).take_while(|_| !is_over.load(Relaxed)) {
                let replacing = WriteOptions { replace: true, ..WriteOptions::default() };
                writer.files().write(&path, &vec![0; version][..], replacing).await?;
                mailbox.send("script", "").await?;
            }
            Ok(())
        };
        let in_order = format!(
            "select (select max(size) from files where path = '/{pair}/file')
                 >= (select max(arrived) from mailboxes where mailbox = '{pair}')"
        );
        thread::scope(|scope| {
            scope.spawn(|| tablestack::block_on(save_in_order()).unwrap());
            session.await_rows(&in_order, "t");
            answers.extend((0..40).flat_map(|_| session.try_query(&in_order)));
            is_over.store(true, Relaxed);
        });
    }
    assert!(answers.len() >= 400, "only {} queries were answered", answers.len());
    assert_eq!(answers.iter().filter(|answer| *answer != "t").count(), 0);
}

#[test]
fn every_store_answers_queries_across_a_dead_link_and_status_names_the_link() {
    let folder = tempfile::tempdir().unwrap();
    let programs = Programs::prepare(env!("CARGO_BIN_EXE_tablestack").as_ref(), folder.path()).unwrap();
    let size =
        Size { stores: 3, holders: 0, store_flags: String::new(), partitions: 6, workers_in_a_process: 1 };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let cluster =
        runtime.block_on(cuttable::Cluster::bootstrap(&programs, folder.path(), size, false)).unwrap();
    cluster.stores.iter().for_each(|store| store.start().unwrap());
    let status = || runtime.block_on(cluster.run("status")).unwrap();
    eventually("the cluster is healthy", || status().status.success());
    for number in 0..20 {
        runtime.block_on(cluster.expect(&format!("mail send box{number} hello"))).unwrap();
    }
    let access = Access::load(&folder.path().join("access.toml")).unwrap();
    let ask_every_store = || {
        for store in &access.stores {
            let mut only = access.clone();
            only.stores = vec![store.clone()];
            let rows = runtime.block_on(async {
                let mut session = sql::Client::connect(&only, DEADLINE).await?;
                session.rows("select count(*) from messages").await
            });
            assert_eq!(rows.unwrap(), [[Some("20".into())]], "at {store}");
        }
    };
    // This leaves connections behind, which the cut silences.
    ask_every_store();

    cluster.network.cut(cluster.stores[0].host, cluster.stores[1].host);
    eventually("status names the link", || {
        let outcome = status();
        let words = [outcome.stdout, outcome.stderr].concat();
        String::from_utf8_lossy(&words).contains("check the network between store-1 and store-2")
    });
    (0..3).for_each(|_| ask_every_store());
    runtime.block_on(cluster.kill_all());
}

/// Like [`Apart`], but its questions for the epoch are lost, as if partition 0 were out of its reach.
struct Unsure(Connector);

impl Network for Unsure {
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>> {
        let is_passed = |request: &Request| !matches!(&request.ask, Ask::Read { read, .. } if read.0 == Invocation::new(None, &GetEpoch).0);
        let filter = move |Connection { requests, responses }| {
            let requests =
                requests.with_flat_map(move |request| stream::iter(Some(request).filter(is_passed).map(Ok)));
            Connection { requests: Box::pin(requests), responses }
        };
        Network::connect(&self.0, address).map_ok(filter).boxed()
    }
}

#[test]
fn saves_stay_in_order_and_queries_are_answered_though_a_process_cannot_ask_for_the_epoch() {
    let cluster = Cluster::start(&["--stores=8", "--workers=0", "--replica-threads=1", "--partitions=16"]);
    let (access, mut session) = (cluster.access("access.toml"), cluster.session());
    let is_over = AtomicBool::new(false);
    let save_in_order = async |pair: u32| {
        let addresses: Vec<_> = access.stores.iter().map(Into::into).collect();
        let options = Options { timeout: DEADLINE, seed: rand::random() };
        let mail = Client::connect(Arc::new(Unsure(Connector::new(&access)?)), &addresses, options).await?;
        let writer = connect_apart(&access).await?;
        let (path, mailbox) = (format!("/{pair}/file").parse()?, mail.mailbox(&pair.to_string()));
        for version in (1..).take_while(|_| !is_over.load(Relaxed)) {
            let replacing = WriteOptions { replace: true, ..WriteOptions::default() };
            writer.files().write(&path, &vec![0; version][..], replacing).await?;
            mailbox.send("script", "").await?;
        }
        Ok(())
    };
    for pair in 0..6 {
        let in_order = format!(
            "select (select max(size) from files where path = '/{pair}/file')
                 >= (select max(arrived) from mailboxes where mailbox = '{pair}')"
        );
        is_over.store(false, Relaxed);
        let mut answers = Vec::new();
        thread::scope(|scope| {
            scope.spawn(|| tablestack::block_on(save_in_order(pair)).unwrap());
            let asker = scope.spawn(|| {
                session.await_rows(&in_order, "t");
                eventually("queries are answered", || {
                    answers.extend((0..40).flat_map(|_| session.try_query(&in_order)));
                    answers.len() >= 40
                });
            });
            // The writer must stop also if the queries fail.
            let asked = asker.join();
            is_over.store(true, Relaxed);
            asked.unwrap();
        });
        assert!(answers.iter().all(|answer| answer == "t"), "{answers:?}");
    }
    session.await_rows("select sum(unsure_saves) > 0 from sys.system", "t");
}

/// Otherwise the holds of several partitions take turns to run out, and a slow query never finds them all in force.
#[test]
fn a_query_that_begins_again_renews_the_holds_on_other_partitions_unsure_saves() {
    let cluster = Cluster::start(&["--stores=1", "--replicas=1", "--partitions=2", "--workers=0"]);
    let (access, mut session) = (cluster.access("access.toml"), cluster.session());
    let announce = async |partition| {
        let client = connect_apart(&access).await?;
        while !client.call(PartitionId(partition), AnnounceUnsureSave).await? {}
        Ok(())
    };
    let mut first_is_held_until_after = |unsure| {
        tablestack::block_on(announce(unsure)).unwrap();
        session.query("select max(case partition_id when 1 then unsure_saves_held_until end) from sys.system")
    };
    eventually("a save on the second partition renews the first's hold", || {
        first_is_held_until_after(1) != first_is_held_until_after(2)
    });
}

#[test]
fn a_programs_result_is_announced_while_partition_0_is_away() {
    let cluster = Cluster::start(&["--stores=2", "--replicas=1", "--partitions=1", "--workers=0"]);
    assert_eq!([0, 1].map(|partition| cluster.leader(partition)), ["store-1", "store-2"]);
    let (gate, ran) = (cluster.path("gate"), cluster.path("ran"));
    let sh = |script: String| json!({"argv": ["sh", "-c", script]});
    let first = sh(format!("touch {gate}; while [ -e {gate} ]; do sleep 0.1; done"));
    let second = sh(format!("touch {ran}"));
    let tasks =
        [json!({"id": "first", "exec": first}), json!({"id": "second", "after": ["first"], "exec": second})];
    let _worker = cluster.start_worker(&[]);
    cluster.with_job("submit", "job", tasks).ok();
    eventually("the first program runs", || fs::exists(&gate).unwrap());

    cluster.kill(&["store-1"]);
    fs::remove_file(gate).unwrap();
    eventually("the job goes on without partition 0", || fs::exists(&ran).unwrap());
    cluster.heal();
    cluster.session().await_rows("select sum(unsure_saves) > 0 from sys.system", "t");
}
