//! A revoked credential is out at once, everywhere and for good; and secrets stay in their files.

use super::{Line, block_on};
use crate::driving::FOR_EVER;
use crate::harness::{Cluster, DEADLINE, Outcome, STORES, eventually, files_under};
use futures::poll;
use serde_json::json;
use std::fs;
use std::io::Cursor;
use std::pin::pin;
use std::process::Command;
use std::time::Duration;
use tablestack::bootstrap::StoreFile;
use tablestack_client::verify::{Leniency, verify};
use tablestack_jobfile::expected::Expected;
use tablestack_net::{Acceptor, ConnectError, Connector, Gate, Role, Service};
use tablestack_protocol::admin::Revoke;
use tablestack_protocol::{PartitionId, Refusal};
use tablestack_sql::client::Client;

#[test]
fn revoking_ends_live_connections_and_outlasts_a_restart_and_a_wipe() {
    let cluster = Cluster::start(&["--workers=0"]);
    let (alice, _) = (cluster.issue(Role::Submitter, "alice"), cluster.issue(Role::Submitter, "bob"));
    let url = cluster.run_as("alice", &["sql", "--url"]).ok().text();
    block_on(async {
        let mut line = Line::open(&alice, Service::Requests).await.unwrap();
        let mut session = Client::connect(&alice, DEADLINE).await.unwrap();
        assert_eq!(
            cluster.run(&["credentials", "revoke", "alice", "--json"]).ok().json()["unaware"],
            json!([])
        );
        assert!(line.ends().await);
        assert!(session.rows("select 1").await.is_err());
    });
    let mut psql = Command::new("psql");
    Outcome::of(psql.args([url.trim(), "-c", "select 1"]), &[]).fails(2, "has been revoked");
    for command in [&["job", "list"][..], &["sql", "select 1"]] {
        cluster.run_as("alice", command).fails(1, "has been revoked");
        cluster.run_as("bob", command).ok();
    }
    let listed = cluster.run(&["credentials", "list"]).ok().text();
    assert_eq!(listed.lines().filter(|line| line.ends_with("revoked")).count(), 1, "{listed}");
    let event = cluster.session().query("select subject from events where kind = 'revoked'");
    assert_eq!(event, alice.credential().unwrap().to_string());

    cluster.kill_all();
    cluster.heal();
    let is_refused = || {
        let opened = block_on(Line::open(&alice, Service::Requests));
        matches!(opened, Err(ConnectError::Refused(Refusal::Revoked(_))))
    };
    assert!(is_refused());
    cluster.wipe("store-1");
    cluster.heal();
    assert!(is_refused());
    cluster.run(&["credentials", "issue", "submitter", "alice"]).fails(2, "has been used");
    cluster.run(&["credentials", "revoke", "access"]).fails(2, "the credential in use");
}

#[test]
fn a_revoked_workers_tasks_run_elsewhere() {
    let cluster = Cluster::start(&["--workers=1"]);
    cluster.with_job("submit", "long", [json!({"id": "task", "sim": {"sleep_ms": FOR_EVER}})]).ok();
    cluster.await_state("long", "task", "running");
    cluster.issue(Role::Worker, "fresh");
    cluster.run(&["credentials", "revoke", "worker"]).ok();
    let _fresh = cluster.start_worker(&["--cluster", &cluster.path("fresh.toml"), "--name=fresh"]);
    cluster.session().await_rows("select count(*) from leases where worker like 'fresh/%'", "1");
    eventually("the worker says why", || cluster.log("worker-1").contains("has been revoked"));
    cluster.run_as("worker", &["worker"]).fails(2, "has been revoked");
}

#[test]
fn a_verifier_that_is_revoked_does_not_blame_the_files() {
    let cluster = Cluster::start(&["--stores=1"]);
    let task = json!({"id": "task", "sim": {"writes": [{"path": "/file", "bytes": 100}]}});
    cluster.with_job("run", "job", [task]).ok();
    let expected = Expected::of(Cursor::new(fs::read(cluster.path("job.jsonl")).unwrap())).unwrap();
    let alice = cluster.issue(Role::Submitter, "alice");
    block_on(async {
        let client = tablestack::global::connect(&alice, DEADLINE).await.unwrap();
        let job = client.jobs().get("job").await.unwrap();
        let verifying = || verify(&client, &job, &expected, Leniency::default());
        // This one asks for the tasks' rows, and is held there while another runs from end to end.
        let mut held = pin!(verifying());
        cluster.pause("store-1");
        assert!(poll!(&mut held).is_pending());
        cluster.resume("store-1");
        assert_eq!(verifying().await.unwrap().files_read, 1);
        cluster.run(&["credentials", "revoke", "alice"]).ok();
        while client.jobs().get("job").await.is_ok() {}
        assert!(held.await.unwrap_err().is_barred());
    });
}

#[test]
fn the_stores_credential_is_replaced_one_store_at_a_time() {
    let cluster = Cluster::start(&[]);
    let old = StoreFile::load(cluster.path("store.toml").as_ref()).unwrap().access;
    cluster.run(&["credentials", "issue", "store", "second"]).ok();
    fs::copy(cluster.path("second.toml"), cluster.path("store.toml")).unwrap();
    for store in STORES {
        cluster.run(&["credentials", "revoke", "store"]).fails(2, "runs with that credential");
        cluster.terminate(store);
        cluster.heal();
    }
    cluster.run(&["credentials", "revoke", "store"]).ok();
    let opened = block_on(Line::open(&old, Service::Replication));
    assert!(matches!(opened, Err(ConnectError::Refused(Refusal::Revoked(_)))));
    cluster.with_job("run", "after", [json!({"id": "task", "sim": {}})]).ok();
    assert_eq!(cluster.session().query("select state from tasks"), "done");
}

#[test]
fn a_file_that_is_issued_later_takes_no_revoked_store_for_its_cluster() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0", "--partitions=1"]);
    let stolen = StoreFile::load(cluster.path("store.toml").as_ref()).unwrap().access;
    cluster.run(&["credentials", "issue", "store", "second"]).ok();
    fs::copy(cluster.path("second.toml"), cluster.path("store.toml")).unwrap();
    cluster.terminate("store-1");
    cluster.heal();
    cluster.run(&["credentials", "revoke", "store"]).ok();
    let later = cluster.issue(Role::Submitter, "alice");
    cluster.run_as("alice", &["sql", "select 1"]).ok();
    block_on(async {
        let thief = Acceptor::new(&stolen, Gate::new(&stolen)).unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (connector, address) =
            (Connector::new(&later).unwrap(), listener.local_addr().unwrap().to_string());
        let pose = async { thief.accept(listener.accept().await.unwrap().0).await };
        let (dialed, _) = tokio::join!(connector.connect(&address), pose);
        assert!(dialed.is_err_and(|error| error.to_string().contains("has been revoked")));
    });
}

/// The store has missed her revocation and reaches no other store, so it lets her in.
#[test]
fn a_revoked_admin_cannot_make_a_store_a_cluster_of_its_own() {
    let cluster = Cluster::start(&["--workers=0", "--partitions=1"]);
    let mallory = cluster.issue(Role::Admin, "mallory");
    let stores = StoreFile::load(cluster.path("store.toml").as_ref()).unwrap().access;
    cluster.put("/file", b"saved");
    cluster.await_health();
    cluster.kill(&["store-3"]);
    cluster.run(&["credentials", "revoke", "mallory"]).ok();
    // The stores are on machines of their own, where the admin's list is not.
    fs::remove_file(cluster.path("revoked")).unwrap();
    cluster.kill(&STORES[..2]);
    let mut third = cluster.start_store_on(3, "store-3");
    let abandon = ["node", "abandon", "store-1", "store-2", "--accept-data-loss"];
    eventually("she is let in", || {
        cluster.run_as("mallory", &abandon[..4]).stderr.contains("This can lose data")
    });
    cluster.run_as("mallory", &abandon).fails(2, "cannot be started over the network");
    block_on(async {
        let client = tablestack::global::connect(&mallory, Duration::from_secs(3)).await.unwrap();
        client.call(PartitionId::MAP, Revoke(stores.credential().unwrap())).await.unwrap_err();
    });

    let _others = [1, 2].map(|node| cluster.start_store_on(node, &format!("store-{node}")));
    cluster.await_health();
    assert!(third.0.try_wait().unwrap().is_none());
    assert_eq!(cluster.session().query("select count(distinct node) from replicas"), "3");
    eventually("she is shut out", || cluster.run_as("mallory", &["status"]).stderr.contains("revoked"));
    assert_eq!(cluster.get("/file"), b"saved");
}

#[test]
fn a_password_cannot_be_turned_into_anothers() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let observer = cluster.issue(Role::Observer, "watcher").credential().unwrap();
    let gate = Gate::new(&StoreFile::load(cluster.path("store.toml").as_ref()).unwrap().access);
    let password = gate.password(observer);
    assert_eq!(gate.admit_password(&password).map(|pass| pass.credential), Some(observer));
    for forged in [&password.replace("observer", "admin"), &password[..password.len() - 1], ""] {
        assert!(gate.admit_password(forged).is_none());
    }
    let url = cluster.run_as("watcher", &["sql", "--url"]).ok().text();
    for forged in [url.replace("observer", "admin"), url.replacen("observer", "admin", 1)] {
        let mut psql = Command::new("psql");
        Outcome::of(psql.args([forged.trim(), "-c", "select 1"]), &[]).fails(2, "authentication failed");
    }
}

#[test]
fn no_secret_is_in_a_log_a_table_a_data_folder_or_the_arguments_of_a_process() {
    let cluster = Cluster::unstarted();
    let mut up = cluster.command(&["up", "--dir", &cluster.path(""), "--partitions=2", "--disk-reserve=16M"]);
    Outcome::of(up.env("TABLESTACK_LOG", "debug,raft=warn,sqlparser=warn"), &[]).ok();
    cluster.with_job("run", "job", [json!({"id": "task", "sim": {}})]).ok();
    let access = cluster.access("access.toml");
    let password = block_on(tablestack_sql::client::directions(&access, DEADLINE)).unwrap().password;
    let mut secrets = vec![password.rsplit('-').next().unwrap().to_string()];
    for file in ["access.toml", "worker.toml", "store.toml", "authority.toml"] {
        let text = fs::read_to_string(cluster.path(file)).unwrap();
        secrets
            .push(text.lines().skip_while(|line| !line.contains("BEGIN PRIVATE KEY")).nth(2).unwrap().into());
    }

    let (mut session, mut seen) = (cluster.session(), format!("{access:?}"));
    for table in session.query("select distinct table_name from columns").lines() {
        // These need a file to begin at, and show only rows of `lineage`.
        let filter =
            if ["ancestors", "descendants"].contains(&table) { "where origin = '/file'" } else { "" };
        seen += &session.query(&format!("select * from {table} {filter}"));
    }
    seen +=
        &cluster.run(&["--timeout=120", "sql", "--psql", "-c", r"\! cat /proc/$PPID/cmdline"]).ok().text();
    assert!(seen.contains("postgresql://"));
    for node in cluster.nodes() {
        seen += &fs::read_to_string(format!("/proc/{}/cmdline", node.pid.unwrap())).unwrap();
        seen += &cluster.log(&node.name);
        for file in files_under(&node.data) {
            seen += &String::from_utf8_lossy(&fs::read(file).unwrap_or_default());
        }
    }
    for (number, secret) in secrets.iter().enumerate() {
        assert!(secret.len() >= 32 && !seen.contains(secret), "secret {number} has leaked");
    }
}

/// The command refuses to revoke a credential that a store runs with, but the procedure cannot know of that.
#[test]
fn a_store_whose_credential_is_revoked_stops_and_does_not_start_again() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0", "--partitions=1"]);
    let stores = StoreFile::load(cluster.path("store.toml").as_ref()).unwrap().access;
    cluster.kill(&["store-1"]);
    let mut store = cluster.start_store_on(1, "store-1");
    block_on(async {
        let client = tablestack::global::connect(&cluster.access("access.toml"), DEADLINE).await.unwrap();
        // The answer may never come.
        let call = Revoke(stores.credential().unwrap());
        tokio::spawn(async move { client.call(PartitionId::MAP, call).await });
        let stopping = move || eventually("it stops", || store.0.try_wait().unwrap().is_some());
        tokio::task::spawn_blocking(stopping).await.unwrap();
    });
    Outcome::of(&mut cluster.store_on(1, "store-1"), &[]).fails(2, "credential has been revoked");
}

#[test]
fn revoking_names_a_holder_that_has_not_heard() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0", "--holders=2"]);
    eventually("both have joined", || cluster.session().query("select count(*) from holders") == "3");
    let holder = cluster.node("holder-2").process();
    holder.signal(rustix::process::Signal::STOP);
    let report = cluster.run(&["credentials", "revoke", "observer", "--json"]);
    holder.signal(rustix::process::Signal::CONT);
    assert_eq!(report.ok().json()["unaware"], serde_json::json!(["holder-2"]));
}

#[test]
fn a_new_local_holder_leaves_an_issued_credential_of_its_name_alone() {
    let cluster = Cluster::start(&["--workers=0", "--partitions=1"]);
    cluster.run(&["credentials", "issue", "holder", "holder-1"]).ok();
    std::fs::copy(cluster.path("holder-1.toml"), cluster.path("handed-out.toml")).unwrap();
    cluster.up_with(&["--add-holders=1"]).ok();
    cluster.run_as("handed-out", &["fs", "ls", "/"]).ok();
    cluster.run(&["credentials", "revoke", "holder-1"]).ok();
    assert_ne!(cluster.run_as("handed-out", &["fs", "ls", "/"]).code, Some(0));
    cluster.await_health();
}
