//! A team's own directory, by every route but the mount and Python, which have tests of their own.

use super::{Line, block_on, call};
use crate::harness::{Cluster, eventually, noise};
use bytes::Bytes;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use tablestack_net::Service;
use tablestack_protocol::cluster::{GetMap, StoreStatus};
use tablestack_protocol::content::{BeginUpload, Content, NewContent};
use tablestack_protocol::files::{DateDirectory, FileOp, GetDirectoryTimes, List, Transact};
use tablestack_protocol::frames::Ask;
use tablestack_protocol::jobs::OpenJob;
use tablestack_protocol::locks::{LockLeaseId, SetLocks};
use tablestack_protocol::procedure::{Call, CallId, Invocation, Read};
use tablestack_protocol::teams::Bar;
use tablestack_protocol::volumes::{LocateBlocks, Place, Span};
use tablestack_protocol::{Inode, PartitionId, Path, Refusal, Time, codec};

const CLOSED: &str = "/vision belongs to team vision";
const SECRET: &str = "hush";
const LARGE: usize = 3 << 20;

impl Cluster {
    /// Ann is of the team vision, Bob of the team speech, and Cy of none.
    pub fn with_teams(flags: &[&str]) -> Cluster {
        let cluster = Cluster::start(flags);
        cluster.run(&["credentials", "issue", "submitter", "ann", "--team=vision"]).ok();
        cluster.run(&["credentials", "issue", "submitter", "bob", "--team=speech"]).ok();
        cluster.run(&["credentials", "issue", "submitter", "cy"]).ok();
        cluster.put("/vision/deep/small", SECRET.as_bytes());
        cluster.put("/vision/deep/large", &noise(1, LARGE));
        cluster.put("/open/large", &noise(2, LARGE));
        cluster
    }

    pub fn close(&self, team: &str) {
        self.run(&["team", "set", team, "--directory", &format!("/{team}")]).ok();
    }

    fn job_of(&self, who: &str, name: &str, tasks: &[Value]) -> super::Outcome {
        let file = self.path(&format!("{name}.jsonl"));
        std::fs::write(&file, String::from_iter(tasks.iter().map(|task| format!("{task}\n")))).unwrap();
        self.run_as(who, &["run", &file, "--name", name])
    }

    fn values_for(&self, who: &str, query: &str) -> Vec<Value> {
        let rows: Vec<BTreeMap<String, Value>> =
            serde_json::from_slice(&self.run_as(who, &["sql", query, "--json"]).ok().stdout).unwrap();
        rows.into_iter().flat_map(BTreeMap::into_values).collect()
    }
}

fn path(text: &str) -> Path {
    text.parse().unwrap()
}

#[test]
fn only_the_team_and_admins_use_its_files() {
    let cluster = Cluster::with_teams(&["--workers=0"]);
    cluster.close("vision");
    let (local, folder) = (cluster.path("ann.toml"), cluster.path("folder"));
    for who in ["bob", "cy"] {
        let refused: [&[&str]; 8] = [
            &["ls", "/vision"],
            &["get", "/vision/deep/small", "-"],
            &["get", "-r", "/", &folder],
            &["put", &local, "/vision/new"],
            &["rm", "-r", "/vision"],
            &["mv", "/vision", "/mine"],
            &["mv", "/open/large", "/vision/large"],
            &["lineage", "/vision/deep/small"],
        ];
        for words in refused {
            cluster.run_as(who, &[&["fs"], words].concat()).fails(1, CLOSED);
        }
        assert!(cluster.run_as(who, &["fs", "ls", "/"]).ok().text().contains("vision"));
        assert!(cluster.run_as(who, &["fs", "get", "/open/large", "-"]).ok().stdout == noise(2, LARGE));
        assert_eq!(cluster.values_for(who, "select path from files"), ["/open/large"]);
        assert_eq!(cluster.values_for(who, "select distinct path from blocks"), ["/open/large"]);
        assert_eq!(cluster.values_for(who, "select path from directories order by 1"), ["/", "/open"]);
        assert_eq!(
            cluster.values_for(who, "select bytes from blocks where path = '/vision/deep/small'"),
            [""; 0]
        );
        assert_ne!(cluster.run_as(who, &["sql", "select * from sys.names"]).code, Some(0));
    }
    assert!(cluster.run_as("ann", &["fs", "get", "/vision/deep/large", "-"]).ok().stdout == noise(1, LARGE));
    assert_eq!(cluster.values_for("ann", "select count(*) from files"), [3]);
    cluster.run_as("ann", &["fs", "mv", "/open", "/vision/open"]).fails(1, "copy it, or move its files");
    cluster.run_as("ann", &["fs", "mv", "/open/large", "/vision/large"]).ok();

    let bob = cluster.access("bob.toml").credential().unwrap();
    let refusals = format!("select count(*) from events where kind = 'refused' and subject = '{bob}'");
    let mut session = cluster.session();
    eventually("the refusal is an event", || {
        session.query(&format!("{refusals} and detail like '{CLOSED}%'")) != "0"
    });

    // The name is the team's, whatever it names.
    cluster.run_as("ann", &["fs", "rm", "-r", "/vision"]).ok();
    cluster.run_as("bob", &["fs", "mkdir", "/vision"]).fails(1, CLOSED);
    cluster.run_as("ann", &["fs", "put", &local, "/vision"]).ok();
    assert_eq!(cluster.values_for("bob", "select count(*) from blocks"), [0]);
    cluster.run(&["team", "set", "speech", "--directory=/vision"]).fails(1, CLOSED);
    cluster.run(&["team", "set", "vision", "--directory=/other"]).fails(1, "--directory none");
    cluster.run(&["team", "set", "speech", "--directory=/a/b"]).fails(2, "a name in the root");
    cluster.run(&["team", "set", "vision", "--directory=none"]).ok();
    cluster.run_as("bob", &["fs", "get", "/vision", "-"]).ok();
}

#[test]
fn a_stranger_gets_nothing_by_number() {
    let cluster = Cluster::with_teams(&["--workers=0", "--holders=3"]);
    cluster.close("vision");
    let (deep, small, large, located, upload, now) = cluster.with_client(async |client| {
        let stat = async |text| client.files().stat(&path(text)).await;
        let Some(Content::Large(large)) = stat("/vision/deep/large").await?.content else { panic!() };
        let locate = LocateBlocks { upload: large.upload, from: 0, limit: 9 };
        let located = client.read(large.stripes[0], locate).await?;
        let upload = client.call(PartitionId(1), BeginUpload { size: 0 }).await?;
        let (deep, small) = (stat("/vision/deep").await?.inode, stat("/vision/deep/small").await?);
        Ok((deep, small, large, located, upload, client.stamp().time))
    });
    fn calling(it: impl Call, at: Time) -> Ask {
        call(PartitionId(1), Invocation::new(Some(CallId { at, nonce: rand::random() }), &it), Bytes::new())
    }
    fn reading(it: impl Read) -> Ask {
        Ask::Read { partition: PartitionId::MAP, read: Invocation::new(None, &it), wait_ms: 0 }
    }
    let steps = |ops| calling(Transact { ops }, now);
    let Some(Content::Small { partition, extent }) = small.content else { panic!() };
    let Place { volume, span: Span { offset, len, checksum } } = located.blocks[1].1;
    let site = located.sites.iter().find(|it| it.holder == located.holders_of(volume)[0]).unwrap();
    let get = Ask::Get { holder: site.holder, volume, offset, len, checksum, piece: None, cached: None };
    let id = LockLeaseId { file: small.inode, lease: 1 };
    let content = NewContent::Uploaded { upload, size: 1 };
    let by_number = [
        reading(List { directory: deep, after: None, limit: 9 }),
        reading(GetDirectoryTimes { directory: deep }),
        reading(LocateBlocks { upload: large.upload, from: 0, limit: 9 }),
        calling(DateDirectory { directory: deep, times: Default::default(), overrides: true }, now),
        calling(
            SetLocks { id, serial: 1, begins: true, locks: Vec::new(), host: "".into(), path: "".into() },
            now,
        ),
        steps(vec![FileOp::Peek { directory: deep, name: "small".into() }]),
        steps(vec![
            FileOp::InDirectory(deep),
            FileOp::Delete { path: path("/open/small"), recursive: false },
        ]),
        steps(vec![FileOp::Write { path: path("/open/taken"), content, replace: false }]),
        Ask::Fetch { partition, extents: vec![extent] },
        get,
    ];
    let in_root = [
        steps(vec![FileOp::Peek { directory: Inode::ROOT, name: "vision".into() }]),
        steps(vec![FileOp::InDirectory(Inode::ROOT), FileOp::Stat { path: path("/open/vision") }]),
    ];
    let bob = cluster.access("bob.toml");
    block_on(async {
        let mut line = Line::open(&bob, Service::Requests).await.unwrap();
        for ask in by_number {
            assert_eq!(line.ask(ask.clone()).await, Err(Bar::NoTicket.into()), "{ask:?}");
        }
        for ask in in_root {
            assert!(line.ask(ask).await.unwrap_err().to_string().contains(CLOSED));
        }
        let status: StoreStatus =
            codec::decode(&line.ask(Ask::Status { known_map: 0 }).await.unwrap()).unwrap();
        assert!(status.map.teams.key.is_none() && !status.map.teams.directories.is_empty());

        let client = tablestack::global::connect(&bob, crate::harness::DEADLINE).await.unwrap();
        assert!(client.read(PartitionId::MAP, GetMap).await.unwrap().teams.key.is_none());
        let at_holder = client.get_from(site, located.blocks[1].1).await;
        assert_eq!(at_holder.unwrap_err().bar(), Some(&Bar::NoTicket));
        // A listing of the root shows the directory's inode, and gives no ticket for it.
        let root = client.read(PartitionId(1), List { directory: Inode::ROOT, after: None, limit: 9 }).await;
        for (name, node) in root.unwrap().names {
            let Some(directory) = node.map(|it| it.inode) else { continue };
            let listed = client.read(directory.maker(), List { directory, after: None, limit: 9 }).await;
            assert_eq!(
                listed.err().map(|it| it.to_string()),
                (name == "vision").then(|| Refusal::from(Bar::NoTicket).to_string())
            );
        }
    });
}

#[test]
fn open_files_outlast_the_closing_of_a_directory_and_a_strangers_listing_does_not() {
    let cluster = Cluster::with_teams(&["--workers=0"]);
    block_on(async {
        let client =
            tablestack::global::connect(&cluster.access("cy.toml"), crate::harness::DEADLINE).await.unwrap();
        let (files, deep) = (client.files(), path("/vision/deep"));
        let open = files.open(&path("/open/large")).await.unwrap();
        cluster.close("speech");
        assert!(open.read(0..u64::MAX).await.unwrap() == noise(2, LARGE));
        let directory = files.stat(&deep).await.unwrap().inode;
        let list = || client.read(directory.maker(), List { directory, after: None, limit: 9 });
        assert_eq!(list().await.unwrap().names.len(), 2);
        cluster.close("vision");
        assert_eq!(list().await.unwrap_err().bar(), Some(&Bar::NoTicket));
    });
}

#[test]
fn a_task_has_its_jobs_rights_and_what_it_prints_is_its_teams() {
    let outside = tempfile::tempdir().unwrap();
    let cluster =
        Cluster::with_teams(&["--workers=1", &format!("--outside=file://{}", outside.path().display())]);
    cluster.close("vision");
    let exec = |script: &str, files: Value| {
        let mut exec = json!({"argv": ["sh", "-c", script]});
        exec.as_object_mut().unwrap().extend(files.as_object().unwrap().clone());
        json!({"id": "task", "exec": exec})
    };
    let small = "/vision/deep/small";
    let sim = |sim: Value| json!({"id": "task", "sim": sim});
    let tries = [
        sim(json!({"reads": [small]})),
        sim(json!({"writes": [{"path": "/vision/new", "bytes": 1}]})),
        sim(json!({"deletes": [small]})),
        sim(json!({"renames": [{"from": small, "to": "/open/small"}]})),
        exec("cat in", json!({"inputs": {"in": small}})),
        exec("cat in/small", json!({"inputs": {"in/": "/vision/deep"}})),
        exec("cat in/*/deep/small", json!({"inputs": {"in/": "/"}})),
        exec("echo > out", json!({"outputs": {"out": "/vision/new"}})),
    ];
    for (number, task) in tries.into_iter().enumerate() {
        assert_eq!(cluster.job_of("bob", &format!("try-{number}"), &[task]).code, Some(1));
    }
    let errors =
        cluster.values_for("bob", "select count(*) from tasks where error like '/% belongs to team %'");
    assert_eq!(
        (errors, cluster.values_for("bob", "select count(*) from logs")),
        (vec![json!(8)], vec![json!(0)])
    );
    assert_eq!(cluster.values_for("ann", "select count(*) from files where path like '/vision/%'"), [2]);

    let url = format!("file://{}", outside.path().join("exported").display());
    let files = json!({"inputs": {"in": small}, "outputs": {"out": "/open/out", "far": url}});
    let mut fails = exec(&format!("echo {SECRET} >&2; exit 1"), json!({}));
    fails["id"] = json!("fails");
    let hers = [exec("cat in; yes | head -c 99999; cp in out; cp in far", files), fails];
    assert_eq!(cluster.job_of("ann", "hers", &hers).code, Some(1));
    assert_eq!(std::fs::read_to_string(outside.path().join("exported")).unwrap(), SECRET);
    assert!(cluster.run_as("ann", &["task", "log", "hers", "task"]).ok().text().starts_with(SECRET));
    assert_eq!(
        cluster.values_for("ann", "select count(*) from lineage where path = '/vision/deep/small'"),
        [1]
    );
    for words in [["task", "log", "hers", "task"], ["task", "explain", "hers", "fails"]] {
        cluster.run_as("bob", &words).fails(1, "closed to you");
    }
    cluster.run_as("bob", &["job", "explain", "hers"]).fails(1, "closed to you");
    cluster.run_as("bob", &["fs", "lineage", small]).fails(1, "belongs to team vision");
    let bob = cluster.access("bob.toml").credential().unwrap();
    let told = format!("select detail from events where kind = 'refused' and subject = '{bob}'");
    let told = cluster.run(&["sql", &told]).ok().text();
    assert!(told.contains("ancestors: /vision belongs") && told.contains("critical_path: the job"), "{told}");
    let views =
        cluster.values_for("bob", "select distinct table_name from columns where table_schema = 'public'");
    let check = || {
        for view in views.iter().map(|it| it.as_str().unwrap()) {
            let filter = if view.ends_with("cestors") || view == "descendants" {
                "where origin = '/open/out'"
            } else {
                ""
            };
            let all = cluster.run_as("bob", &["sql", &format!("select * from {view} {filter}")]).ok().text();
            assert!(![SECRET, small, "exported"].iter().any(|it| all.contains(it)), "{view}: {all}");
        }
    };
    check();
    cluster.run_as("ann", &["job", "rm", "hers"]).ok();
    check();
}

#[test]
fn a_program_that_begins_late_gets_nothing_of_a_folder_that_has_been_closed() {
    let cluster = Cluster::with_teams(&["--workers=1", "--partitions=1"]);
    let task =
        json!({"id": "show", "exec": {"argv": ["cat", "in/small"], "inputs": {"in/": "/vision/deep"}}});
    cluster.job_of("bob", "first", std::slice::from_ref(&task)).ok();
    cluster.pause("worker-1");
    std::fs::write(cluster.path("late.jsonl"), format!("{task}\n")).unwrap();
    cluster.run_as("bob", &["submit", &cluster.path("late.jsonl"), "--name=late"]).ok();
    cluster.await_state("late", "show", "running");
    cluster.close("vision");
    cluster.resume("worker-1");
    cluster.run_as("bob", &["job", "wait", "late"]).fails(1, "");
    assert!(!cluster.run_as("bob", &["task", "log", "late", "show"]).text().contains(SECRET));
}

#[test]
fn a_submitters_lineage_passes_its_own_exports_and_says_where_it_is_cut() {
    let outside = tempfile::tempdir().unwrap();
    let prefix = format!("file://{}", outside.path().display());
    let cluster = Cluster::with_teams(&["--workers=1", "--outside", &prefix]);
    cluster.close("vision");
    cluster.put("/open/sample", b"x");
    let copy = |who, from: &str, to: &str| {
        let (from, to) = (format!("--input=a={from}"), format!("--output=b={to}"));
        cluster.run_as(who, &["exec", &from, &to, "--", "sh", "-c", "cp a b"]).ok()
    };
    let walk = |words: &[&str]| cluster.run_as("bob", &[&["fs", "lineage"], words].concat()).ok();
    copy("bob", "/open/sample", &format!("{prefix}/calls"));
    copy("bob", &format!("{prefix}/calls"), "/open/report");
    let (down, up) = (walk(&["/open/sample", "--downstream"]), walk(&["/open/report"]));
    assert!(down.text().contains("/open/report") && down.stderr.is_empty(), "{}", down.text());
    assert!(up.text().contains("/open/sample") && up.stderr.is_empty(), "{}", up.text());

    copy("ann", "/open/report", &format!("/vision/{SECRET}"));
    copy("ann", &format!("/vision/{SECRET}"), "/open/summary");
    for cut in [walk(&["/open/sample", "--downstream"]), walk(&["/open/summary"])] {
        assert!(cut.stderr.contains("closed to you") && cut.text().contains("hidden"), "{}", cut.text());
        assert!(!cut.text().contains(SECRET));
    }
}

#[test]
fn a_teams_task_ids_are_not_shown_with_its_open_files_or_its_jobs() {
    let cluster = Cluster::with_teams(&["--workers=1"]);
    cluster.close("vision");
    let task = json!({"id": SECRET, "sim": {"writes": [{"path": "/open/out", "bytes": 9}]}});
    cluster.job_of("ann", "sound", std::slice::from_ref(&task)).ok();
    let flawed = [json!({"id": SECRET, "after": ["missing"], "sim": {}})];
    assert_ne!(cluster.job_of("ann", "flawed", &flawed).code, Some(0));
    for (who, is_shown) in [("ann", true), ("bob", false), ("cy", false)] {
        let routes: [&[&str]; 4] = [
            &["sql", "select * from files"],
            &["sql", "select * from jobs"],
            &["job", "show", "flawed", "--json"],
            &["job", "list", "--json"],
        ];
        for words in routes {
            assert_eq!(cluster.run_as(who, words).ok().text().contains(SECRET), is_shown, "{who}: {words:?}");
        }
        let (access, name) = (cluster.access(&format!("{who}.toml")), "flawed".into());
        let opened = block_on(async {
            let client = tablestack::global::connect(&access, crate::harness::DEADLINE).await.unwrap();
            client.call(PartitionId::MAP, OpenJob { name, block_lines: 1, user: None, reuses: false }).await
        });
        assert_eq!(opened.unwrap().flaw.unwrap().contains(SECRET), is_shown, "{who}");
    }
}

/// The kernel's scenarios show that an unsafe recovery gives such a name.
#[test]
fn a_rescued_directory_is_closed_while_any_team_has_a_directory() {
    let cluster = Cluster::with_teams(&["--workers=1"]);
    let (rescued, file) = ("/lost+found-7", "/lost+found-7/small");
    cluster.run(&["fs", "mv", "/vision/deep", rescued]).ok();
    cluster.close("vision");
    for who in ["ann", "bob", "cy"] {
        cluster.run_as(who, &["fs", "get", file, "-"]).fails(1, "of admins");
        cluster.run_as(who, &["fs", "mv", rescued, "/mine"]).fails(1, "of admins");
        assert!(cluster.run_as(who, &["fs", "ls", "/"]).ok().text().contains(&rescued[1..]));
        assert_eq!(cluster.values_for(who, "select distinct path from blocks"), ["/open/large"]);
        assert_eq!(cluster.values_for(who, &format!("select size from files where path = '{file}'")), [0; 0]);
        assert_eq!(cluster.job_of(who, who, &[json!({"id": "t", "sim": {"reads": [file]}})]).code, Some(1));
    }
    cluster.run(&["team", "set", "speech", "--directory", rescued]).fails(1, "of admins");
    cluster.run(&["fs", "cp", "-r", rescued, "/vision/back"]).ok();
    assert_eq!(cluster.run_as("ann", &["fs", "get", "/vision/back/small", "-"]).ok().text(), SECRET);
    cluster.run(&["team", "set", "vision", "--directory=none"]).ok();
    cluster.run_as("bob", &["fs", "get", file, "-"]).ok();
}

#[test]
fn a_teams_large_tree_is_counted_in_little_memory_and_lifts_no_ceiling() {
    let cluster = Cluster::with_teams(&["--stores=1", "--partitions=2", "--workers=1", "--sql-memory=24M"]);
    let grow = |job, path: fn(usize, usize) -> String| {
        let writes =
            |n| Vec::from_iter((0..1000).map(|k| json!({"path": path(n, k), "bytes": u8::from(k == 0)})));
        let tasks = (0..200).map(|n| json!({"id": format!("{n}"), "sim": {"writes": writes(n)}}));
        cluster.with_job("run", job, tasks).ok();
    };
    grow("tree", |n, k| format!("/speech/{n}/{k}/done"));
    cluster.run(&["team", "set", "speech", "--directory=/speech"]).ok();
    let mut session = cluster.session();
    assert_eq!(session.query("select bytes from teams where team = 'speech'"), "200");
    cluster.run(&["team", "set", "speech", "--bytes=1T"]).ok();

    grow("row", |n, k| format!("/speech/row/{n}-{k}/done"));
    cluster.run(&["team", "set", "vision", "--directory=/vision", "--bytes=1M"]).ok();
    session.await_rows("select team from teams where is_full order by 1", "speech\nvision");
    let why = "select distinct subject from events where kind = 'team_full' and detail like '%too many directories%'";
    session.await_rows(why, "speech");
}

#[test]
fn a_teams_bytes_are_counted_while_open_cursors_have_all_the_memory_of_queries() {
    let flags = ["--stores=1", "--partitions=1", "--workers=1", "--sql-memory=24M", "--sql-timeout=1000"];
    let cluster = Cluster::with_teams(&flags);
    let writes =
        |n| Vec::from_iter((0..1000).map(|k| json!({"path": format!("/speech/{n}-{k}/done"), "bytes": 1})));
    let tasks = (0..20).map(|n| json!({"id": format!("{n}"), "sim": {"writes": writes(n)}}));
    cluster.with_job("run", "tree", tasks).ok();
    cluster.run(&["team", "set", "speech", "--directory=/speech"]).ok();
    cluster.kill(&["worker-1"]);
    cluster
        .with_job("submit", "wide", (0..100_000).map(|n| json!({"id": format!("{n:0200}"), "sim": {}})))
        .ok();

    let (mut session, mut idle) = (cluster.session(), Vec::new());
    let count = "select bytes from teams where team = 'speech'";
    assert_eq!(session.query(count), "20000");
    eventually("a client's count is crowded out", || {
        let mut other = cluster.session();
        let opened = other.try_query("begin; declare c cursor for select id from tasks; fetch 1 from c");
        idle.extend(opened.map(|_| other));
        session.try_query(count).is_err_and(|error| error.to_string().contains("--sql-memory"))
    });
    cluster.run(&["team", "set", "speech", "--bytes=1K"]).ok();
    session.await_rows("select detail from events where kind = 'team_full'", "/speech has 20000 bytes");
}

#[test]
fn a_team_at_its_ceiling_on_bytes_is_told_so_and_can_delete() {
    let cluster = Cluster::with_teams(&["--workers=1"]);
    cluster.run(&["team", "set", "vision", "--directory=/vision", "--bytes=4M"]).ok();
    let (full, local) = ("may keep 4194304 bytes in /vision", cluster.path("local"));
    let put = |who, size, to| {
        std::fs::write(&local, noise(3, size)).unwrap();
        cluster.run_as(who, &["fs", "put", &local, to])
    };
    put("ann", 5 << 20, "/vision/huge").fails(1, full);
    put("ann", 2 << 20, "/vision/more").ok();
    let mut session = cluster.session();
    eventually("it is full", || session.query("select count(*) from events where kind = 'team_full'") == "1");
    let mut tries = 0..;
    eventually("all stores know", || {
        let to = format!("/vision/try-{}", tries.next().unwrap());
        cluster.run_as("ann", &["fs", "put", &local, &to]).stderr.contains(full)
    });
    cluster.run_as("ann", &["fs", "mv", "/open/large", "/vision/large"]).fails(1, full);
    cluster.run_as("ann", &["fs", "cp", "/open/large", "/vision/large"]).fails(1, full);
    let writes = |to: &str| [json!({"id": "task", "sim": {"writes": [{"path": to, "bytes": 9}]}})];
    cluster.job_of("ann", "hers", &writes("/vision/made")).fails(1, "");
    assert!(cluster.explain("hers", "task")["error"].as_str().unwrap().contains(full));
    cluster.job_of("bob", "his", &writes("/open/made")).ok();

    let replace = |size| {
        std::fs::write(&local, noise(4, size)).unwrap();
        cluster.run_as("ann", &["fs", "put", "--force", &local, "/vision/more"])
    };
    replace((2 << 20) + 1).fails(1, full);
    replace((2 << 20) - 1).ok();
    let files = json!({"argv": ["sh", "-c", "head -c -1 in > out"], "inputs": {"in": "/vision/more"},
        "outputs": {"out": "/vision/less"}, "deletes": ["/vision/more"]});
    cluster.job_of("ann", "shrinks", &[json!({"id": "task", "exec": files})]).ok();
    assert_eq!(session.query("select is_full from teams where team = 'vision'"), "t");
    cluster.run_as("ann", &["fs", "mv", "/vision/less", "/vision/deep/less"]).ok();
    cluster.run_as("ann", &["fs", "rm", "-r", "/vision"]).ok();
    eventually("it has room", || put("ann", 1000, "/vision/again").code == Some(0));
    assert_eq!(session.query("select bytes from teams where team = 'vision'"), "1000");
}
