//! Work goes on when workers and clients are cut from a store that the other stores still reach.

use crate::harness::{DEADLINE, eventually, noise};
use crate::web::get;
use futures::future::join_all;
use std::fs;
use std::net::Ipv4Addr;
use std::process::Stdio;
use tablestack_faults::cluster::node::Programs;
use tablestack_faults::cluster::{CLIENTS, Cluster, Size};
use tablestack_net::Access;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Runtime;

struct Scene {
    cluster: Cluster,
    runtime: Runtime,
    folder: TempDir,
}

impl Scene {
    /// Every store leads, and the workers have connections for a cut to silence.
    fn new() -> Scene {
        Scene::of(3)
    }

    fn of(stores: usize) -> Scene {
        let (folder, runtime) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
        let programs = Programs::prepare(env!("CARGO_BIN_EXE_tablestack").as_ref(), folder.path()).unwrap();
        let size = Size {
            holders: 0,
            stores,
            store_flags: String::new(),
            partitions: 2 * stores as u16,
            workers_in_a_process: 4,
        };
        let cluster = runtime.block_on(Cluster::bootstrap(&programs, folder.path(), size, false)).unwrap();
        runtime.block_on(async { cluster.nodes().for_each(|node| node.start().unwrap()) });
        let scene = Scene { cluster, runtime, folder };
        eventually("every store leads", || {
            let status = scene.runtime.block_on(scene.cluster.status()).unwrap();
            let leaders = || status["partitions"].as_array().into_iter().flatten().map(|it| &it["leader"]);
            scene.cluster.stores.iter().all(|store| leaders().filter(|&it| *it == *store.name).count() > 1)
        });
        scene.work(1);
        scene
    }

    #[track_caller]
    fn run(&self, words: &str) -> String {
        let words = format!("--timeout={} {words}", DEADLINE.as_secs());
        let ran = async { tokio::time::timeout(DEADLINE, self.cluster.expect(&words)).await };
        self.runtime.block_on(ran).expect(&words).unwrap()
    }

    /// Calls, uploads and fetches, by workers and by commands, on all partitions.
    fn work(&self, seed: u64) {
        let (path, bytes) = (|name| self.folder.path().join(name), noise(seed, 9 << 20));
        fs::write(path("job"), self.run(&format!("generate night --tasks=300 --seed={seed}"))).unwrap();
        self.run(&format!("run job --name=night{seed}"));
        self.run(&format!("verify job --name=night{seed}"));
        fs::write(path("in"), &bytes).unwrap();
        self.run(&format!("fs put in /in{seed}"));
        self.run(&format!("exec --input in=/in{seed} --output out=/out{seed} -- cp in out"));
        self.run(&format!("fs get /out{seed} out{seed}"));
        assert!(fs::read(self.folder.path().join(format!("out{seed}"))).unwrap() == bytes);
    }

    fn outsiders(&self) -> impl Iterator<Item = Ipv4Addr> {
        self.cluster.workers.iter().map(|worker| worker.host).chain([CLIENTS])
    }

    fn cut_from(&self, store: usize) {
        self.outsiders().for_each(|host| self.cluster.network.cut(host, self.cluster.stores[store].host));
    }

    fn isolate_first_store(&self) {
        let stores = &self.cluster.stores;
        stores[1..].iter().for_each(|other| self.cluster.network.cut(stores[0].host, other.host));
        eventually("the others lead, and it has no leader", || {
            let status = self.runtime.block_on(self.cluster.status()).unwrap();
            let is_settled = |partition: &serde_json::Value| {
                let mut replicas = partition["replicas"].as_array().into_iter().flatten();
                partition["leader"].is_string()
                    && replicas.any(|it| it["node"] == *stores[0].name && it["leaderless"] == true)
            };
            status["partitions"].as_array().is_some_and(|all| !all.is_empty() && all.iter().all(is_settled))
        });
    }

    /// The store that leads partition 0, which every command needs.
    fn maps_leader(&self) -> Option<usize> {
        let status = self.runtime.block_on(self.cluster.status()).unwrap();
        self.cluster.stores.iter().position(|store| status["partitions"][0]["leader"] == *store.name)
    }

    /// How often a store has ceased to lead partition 0.
    fn resignations(&self, store: usize) -> usize {
        let log = self.folder.path().join(format!("{}.log", self.cluster.stores[store].name));
        fs::read_to_string(log).unwrap().matches("no longer leading partition=0 ").count()
    }

    fn metric(&self, store: usize, name: &str) -> u64 {
        let mut only = Access::load(&self.folder.path().join("access.toml")).unwrap();
        only.stores = vec![self.cluster.stores[store].advertised_address()];
        only.save(&self.folder.path().join("only.toml")).unwrap();
        let link = self.run("--cluster only.toml dashboard");
        let password = self.run("--cluster only.toml dashboard --password");
        let metrics = get(link.split('/').nth(2).unwrap(), "/metrics", password.trim()).body;
        let value = metrics.lines().find_map(|line| line.strip_prefix(&format!("tablestack_{name} ")));
        value.unwrap().parse().unwrap()
    }
}

impl Drop for Scene {
    fn drop(&mut self) {
        self.runtime.block_on(self.cluster.kill_all());
    }
}

#[test]
fn work_goes_round_silent_cuts_from_leaders_and_the_direct_way_when_they_heal() {
    let scene = Scene::new();
    scene.cut_from(0);
    scene.work(2);
    // This silences the tunnels through that store too.
    scene.cut_from(1);
    scene.work(3);
    assert!(scene.metric(2, "tunnels") > 0);
    let log = fs::read_to_string(scene.folder.path().join("store-3.log")).unwrap();
    assert!(log.contains("only by a tunnel through this one"), "{log}");

    scene.cluster.network.heal();
    eventually("no tunnel is left", || (0..3).all(|store| scene.metric(store, "tunnels") == 0));
    scene.work(4);
}

#[test]
fn work_goes_round_a_firewall_that_refuses_connections_to_a_leader() {
    let scene = Scene::new();
    let mut seed = 1;
    eventually("work has been done while one store led throughout", || {
        scene.cluster.network.heal();
        let resigned_before = [0, 1, 2].map(|store| scene.resignations(store));
        let Some(leader) = scene.maps_leader() else { return false };
        let others = || (0..3).filter(|&store| store != leader);
        let tunnels = || others().map(|store| scene.metric(store, "tunnel_requests_total")).sum::<u64>();
        let tunnels_before = tunnels();
        scene
            .outsiders()
            .for_each(|host| scene.cluster.network.refuse(host, scene.cluster.stores[leader].host));
        seed += 1;
        scene.work(seed);
        let has_tunnelled = tunnels() > tunnels_before;
        // On a busy machine a store can lose its place, and then nobody needs to reach it.
        eventually("it has, or no longer leads", || {
            has_tunnelled || scene.resignations(leader) > resigned_before[leader]
        });
        has_tunnelled
    });
}

/// A large file needs a majority of its holders, so one of the two must be reached through the third.
#[test]
fn a_large_file_goes_round_a_firewall_before_two_stores() {
    let (scene, bytes) = (Scene::new(), noise(7, 3 << 20));
    (0..2).for_each(|store| scene.cluster.network.refuse(CLIENTS, scene.cluster.stores[store].host));
    fs::write(scene.folder.path().join("in"), &bytes).unwrap();
    scene.run("fs put in /large");
    scene.run("fs get /large back");
    assert!(fs::read(scene.folder.path().join("back")).unwrap() == bytes);
}

#[test]
fn a_client_that_reaches_no_replica_of_a_partition_goes_by_way_of_another_store() {
    let scene = Scene::of(4);
    // So it follows nobody.
    scene.run("node drain store-4");
    (0..3).for_each(|store| scene.cluster.network.refuse(CLIENTS, scene.cluster.stores[store].host));
    assert!(scene.run("job list").contains("night1"));
}

#[test]
fn a_query_does_not_go_to_a_store_that_is_cut_off_from_the_others() {
    let scene = Scene::new();
    scene.isolate_first_store();
    for _ in 0..12 {
        scene.run("sql select(count(*))from/**/jobs");
    }
}

#[test]
fn an_open_session_leaves_a_store_that_is_cut_off_unless_it_would_lose_something() {
    let scene = Scene::new();
    let _inside = scene.runtime.enter();
    let others = &scene.cluster.stores[1..];
    others.iter().for_each(|other| scene.cluster.network.refuse(CLIENTS, other.host));
    // So each logs in at the first store. Its second statement fails if the first has left something there.
    let sessions =
        [("", true), ("begin; commit;", true), ("begin;", false), ("set statement_timeout = '50s';", false)];
    let sessions = sessions.map(|(first, moves)| {
        let mut command =
            scene.cluster.command(&format!("--timeout={} sql --format=csv", DEADLINE.as_secs()));
        let piped = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut session = piped.spawn().unwrap();
        scene.runtime.block_on(async {
            let statements = format!("select 1 as one;\n{first} select 2 as two where false;\n");
            session.stdin.as_mut().unwrap().write_all(statements.as_bytes()).await.unwrap();
            let mut answer = [0; 10];
            session.stdout.as_mut().unwrap().read_exact(&mut answer).await.unwrap();
            assert_eq!(&answer, b"one\n1\ntwo\n");
        });
        (session, first, moves)
    });
    scene.cluster.network.heal();
    scene.isolate_first_store();
    scene.run("mail send box hello");

    scene.runtime.block_on(join_all(sessions.map(async |(mut session, first, moves)| {
        // An equality would read one partition, whose snapshot the first store may hold itself.
        let filter = if first == "begin;" { "like 'box%'" } else { "= 'box'" };
        let query = format!("select count(*) as boxes from mailboxes where mailbox {filter};\n");
        session.stdin.take().unwrap().write_all(query.as_bytes()).await.unwrap();
        let ended = session.wait_with_output().await.unwrap();
        let (code, answer) = if moves { (0, &b"boxes\n1\n"[..]) } else { (3, &b""[..]) };
        assert_eq!((ended.status.code(), &ended.stdout[..]), (Some(code), answer), "{first} {ended:?}");
    })));
}
