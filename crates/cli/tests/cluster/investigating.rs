//! Asking where a file came from, and why a job was slow.

use crate::harness::{Cluster, Outcome, STORES, eventually, peak_memory};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::thread;
use std::time::SystemTime;

fn query(cluster: &Cluster, query: &str) -> Vec<Value> {
    serde_json::from_slice(&cluster.run(&["sql", query, "--format=json"]).ok().stdout).unwrap()
}

fn script(id: &str, after: &[String], script: &str, inputs: Value, outputs: Value) -> Value {
    json!({"id": id, "after": after, "exec": {"argv": ["sh", "-c", script], "inputs": inputs, "outputs": outputs}})
}

fn texts<'a>(rows: impl IntoIterator<Item = &'a Value>, column: &str) -> Vec<String> {
    rows.into_iter().map(|row| row[column].as_str().unwrap().to_owned()).collect()
}

/// Each row as `depth job task access path`.
fn lineage(cluster: &Cluster, arguments: &[&str]) -> Vec<String> {
    let printed = cluster.run(&[&["fs", "lineage", "--json"], arguments].concat()).ok().stdout;
    let line = |row: &Value| {
        let words = ["job", "task", "access", "path"].map(|column| row[column].as_str().unwrap());
        format!("{} {}", row["depth"], words.join(" "))
    };
    serde_json::from_slice::<Vec<Value>>(&printed).unwrap().iter().map(line).collect()
}

#[test]
fn lineage_survives_moves_deletions_removed_jobs_restarts_and_restores() {
    let flags = ["--partitions=4", "--workers=1"];
    let cluster = Cluster::start(&flags);
    cluster.put("/raw/it's", b"a");
    cluster.put("/raw/other", b"b");
    let first = script(
        "clean",
        &[],
        "mkdir d; cp in d/x; : > d/empty",
        json!({"in": "/raw/it's"}),
        json!({"d/": "/mid"}),
    );
    cluster.with_job("run", "first", [first]).ok();
    cluster.run(&["fs", "mv", "/mid", "/moved"]).ok();
    let inputs = json!({"d/": "/moved", "o": "/raw/other"});
    let simulated = json!({"id": "sim", "sim": {"writes": [{"path": "/simulated", "bytes": 5}]}});
    cluster
        .with_job(
            "run",
            "second",
            [script("sum", &[], "cat d/* o > s", inputs, json!({"s": "/sum"})), simulated],
        )
        .ok();
    for arguments in
        [&["fs", "mv", "/sum", "/final"][..], &["fs", "rm", "-r", "/moved"], &["job", "rm", "first"]]
    {
        cluster.run(arguments).ok();
    }
    let check = |cluster: &Cluster| {
        let sum = ["wrote /sum", "read /moved/empty", "read /moved/x", "read /raw/other"]
            .map(|it| format!("1 second sum {it}"));
        let clean =
            ["wrote /mid/empty", "wrote /mid/x", "read /raw/it's"].map(|it| format!("2 first clean {it}"));
        assert_eq!(lineage(cluster, &["/final"]), [&sum[..], &clean].concat());
        assert_eq!(lineage(cluster, &["/final", "--depth=1"]), sum);
        assert_eq!(
            lineage(cluster, &["/raw/other", "--downstream"]),
            ["1 second sum read /raw/other", "1 second sum wrote /sum"]
        );
        assert_eq!(
            lineage(cluster, &["/raw/it's", "--downstream"]).last().unwrap(),
            "2 second sum wrote /sum"
        );
        assert_eq!(
            lineage(cluster, &["/mid/x"]),
            ["1 first clean wrote /mid/x", "1 first clean read /raw/it's"]
        );
        assert_eq!(lineage(cluster, &["/simulated"]), [""; 0]);
    };
    check(&cluster);
    cluster.run(&["fs", "lineage", "/nothing"]).fails(1, "no such file");
    cluster.run(&["fs", "lineage", "/raw"]).fails(1, "is a directory");
    let by_version =
        "select l.task, l.command from lineage l join files f using (version) where f.path = '/final'";
    assert_eq!(query(&cluster, by_version), [json!({"task": "sum", "command": "sh -c 'cat d/* o > s'"})]);
    assert_eq!(query(&cluster, "select * from lineage where job = 'first'").len(), 3);

    cluster.kill_all();
    cluster.heal();
    check(&cluster);
    let backup = cluster.path("backup");
    cluster.run(&["backup", &backup]).ok();
    let restored = Cluster::start(&["--partitions=4", "--workers=0"]);
    restored.run(&["restore", &backup]).ok();
    check(&restored);
}

#[test]
fn a_reused_program_keeps_its_first_record_and_a_rerun_has_not_read_its_old_output() {
    let cluster = Cluster::start(&["--partitions=2", "--workers=1"]);
    cluster.put("/in", b"a");
    let run = |job: &str, text: &str| {
        let task = script("copy", &[], text, json!({"in": "/in"}), json!({"out": "/out"})).to_string() + "\n";
        cluster.run_with_input(&["run", "-", "--reuse", "--name", job], task.as_bytes()).ok();
        lineage(&cluster, &["/out"])
    };
    assert_eq!(run("one", "cp in out"), ["1 one copy wrote /out", "1 one copy read /in"]);
    assert_eq!(run("two", "cp in out"), ["1 one copy wrote /out", "1 one copy read /in"]);
    assert_eq!(run("three", "cat in in > out"), ["1 three copy wrote /out", "1 three copy read /in"]);
}

#[test]
fn the_critical_path_of_simulated_tasks_accounts_for_all_of_the_job_and_history_outlives_it() {
    let cluster = Cluster::start(&["--partitions=4", "--workers=2", "--slots=32"]);
    let align = |n| json!({"id": format!("align-{n}"), "sim": {"sleep_ms": if n == 7 { 6000 } else { 20 }}});
    let sort =
        |n| json!({"id": format!("sort-{n}"), "after": [format!("align-{n}")], "sim": {"sleep_ms": 80}});
    let report =
        json!({"id": "report", "after": Vec::from_iter((0..40).map(|n| format!("sort-{n}"))), "sim": {}});
    cluster.with_job("run", "night", (0..40).map(align).chain((0..40).map(sort)).chain([report])).ok();
    let explained = cluster.run(&["job", "explain", "night", "--json"]).ok().json();
    let path = explained["critical_path"].as_array().unwrap();
    assert_eq!(texts(path, "task"), ["align-7", "sort-7", "report"]);
    assert_eq!(explained["stragglers"][0]["task"], "align-7");
    assert_eq!(explained["stragglers"][0]["worker"], cluster.explain("night", "align-7")["worker"]);
    let spent: f64 =
        explained["time"]["critical_path"].as_object().unwrap().values().map(|ms| ms.as_f64().unwrap()).sum();
    let whole = "select date_part('epoch', t.finished_at - j.submitted_at) as s from tasks t join jobs j using (job) where id = 'report'";
    assert!((spent - 1e3 * query(&cluster, whole)[0]["s"].as_f64().unwrap()).abs() < 0.1, "{explained}");
    for (phase, from, to) in [
        ("tasks_ms", "submitted_at", "ready_at"),
        ("slots_ms", "ready_at", "leased_at"),
        ("inputs_ms", "leased_at", "started_at"),
        ("work_ms", "started_at", "ended_at"),
        ("commit_ms", "ended_at", "t.finished_at"),
    ] {
        let sum =
            format!("select sum(date_part('epoch', {to} - {from})) as s from tasks t join jobs using (job)");
        let summed = 1e3 * query(&cluster, &sum)[0]["s"].as_f64().unwrap();
        assert!((explained["time"]["all_tasks"][phase].as_f64().unwrap() - summed).abs() < 0.1, "{phase}");
    }
    assert!(cluster.run(&["job", "explain", "night"]).ok().text().contains("align-7"));

    let trace: Value =
        serde_json::from_slice(&cluster.run(&["job", "timeline", "night"]).ok().stdout).unwrap();
    let slices = trace["traceEvents"].as_array().unwrap().iter().filter(|event| event["ph"] == "X");
    let mut slices =
        Vec::from_iter(slices.map(|it| ["pid", "tid", "ts", "dur"].map(|name| it[name].as_u64().unwrap())));
    slices.sort_unstable();
    assert_eq!(slices.len(), 81 + 3);
    assert!(slices.windows(2).all(|two| two[0][..2] != two[1][..2] || two[0][2] + two[0][3] <= two[1][2]));

    cluster
        .with_job("run", "broken", [json!({"id": "no", "retries": 1, "exec": {"argv": ["false"]}})])
        .fails(1, "");
    ["night", "broken"].into_iter().for_each(|job| _ = cluster.run(&["job", "rm", job]).ok());
    let sums = "select sum(tasks_done) as done, sum(tasks_failed) as failed, sum(slot_seconds) as seconds from history \
                where at > now() - interval '1 day' and at = date_trunc('minute', at) and team is null";
    let sums = &query(&cluster, sums)[0];
    assert_eq!((sums["done"].as_u64(), sums["failed"].as_u64()), (Some(81), Some(1)));
    assert!(sums["seconds"].as_f64().unwrap() >= 6.0 + 39.0 * 0.02 + 40.0 * 0.08, "{sums}");
    assert!(query(&cluster, "select * from history where at < now() - interval '1 day'").is_empty());
    cluster.kill(&["store-2", "worker-1"]);
    eventually("both are in the nodes' history", || {
        let ill = query(&cluster, "select distinct node from node_history where condition <> 'up'");
        ["store-2", "worker-1"].iter().all(|node| ill.contains(&json!({ "node": node })))
    });
}

/// `INVESTIGATED_PROGRAMS` sets its size.
#[test]
fn a_bad_input_and_a_slow_worker_are_found_in_a_job_that_has_had_failovers() {
    let programs = std::env::var("INVESTIGATED_PROGRAMS").map_or(660, |count| count.parse().unwrap());
    let (groups, samples) = (programs / 11, 37);
    let cluster = Cluster::start(&["--partitions=8", "--workers=0"]);
    (0..samples)
        .for_each(|n| cluster.put(&format!("/samples/{n}"), if n == 5 { b"bad\n" } else { b"good\n" }));
    let _sound = ["a", "b"].map(|name| cluster.start_worker(&["--slots=8", "--name", name]));
    let _slow = cluster.start_worker_with(&["--slots=2", "--name=slow"], &[("SLOW", "8")]);
    let delay = "test -z $SLOW || sleep $SLOW";
    let align = |n: usize| {
        let (inputs, outputs) =
            (json!({"in": format!("/samples/{}", n % samples)}), json!({"out": format!("/aligned/{n}")}));
        script(&format!("align-{n}"), &[], &format!("{delay}; cat in > out"), inputs, outputs)
    };
    let merge = |group: usize| {
        let members = || 10 * group..10 * group + 10;
        let inputs = Value::from_iter(members().map(|n| (format!("in{n}"), format!("/aligned/{n}"))));
        let after = Vec::from_iter(members().map(|n| format!("align-{n}")));
        script(
            &format!("merge-{group}"),
            &after,
            &format!("{delay}; cat in* > out"),
            inputs,
            json!({"out": format!("/merged/{group}")}),
        )
    };
    cluster.with_job("submit", "night", (0..10 * groups).map(align).chain((0..groups).map(merge))).ok();
    for (store, share) in [("store-1", 5), ("store-2", 2)] {
        while cluster.done("night").unwrap_or(0) < programs as u64 / share {
            let done = cluster.done("night");
            eventually("more tasks are done", || {
                cluster.done("night") != done || done >= Some(programs as u64 / share)
            });
        }
        cluster.kill(&[store]);
        assert!(
            !cluster.run(&["job", "explain", "night", "--json"]).ok().json()["critical_path"][0].is_null()
        );
        cluster.heal();
    }
    cluster.run(&["job", "wait", "night"]).ok();

    let (local, mut tainted) = (cluster.path("outputs"), BTreeSet::new());
    cluster.run(&["fs", "get", "--recursive", "/", &local]).ok();
    for path in
        (0..10 * groups).map(|n| format!("/aligned/{n}")).chain((0..groups).map(|n| format!("/merged/{n}")))
    {
        if fs::read_to_string(format!("{local}{path}")).unwrap().contains("bad") {
            tainted.insert(path);
        }
    }
    let found = lineage(&cluster, &["/samples/5", "--downstream"]);
    let found = found.iter().filter_map(|line| Some(line.split_once(" wrote ")?.1.to_owned()));
    assert!(tainted.len() > groups / 4);
    assert_eq!(Vec::from_iter(BTreeSet::from_iter(found)), Vec::from_iter(tainted.clone()));
    let recursive = "with recursive tainted as (select version from files where path = '/samples/5' union \
        select w.version from tainted t join lineage r on r.version = t.version and r.access = 'read' \
        join lineage w on w.record = r.record and w.access = 'wrote') \
        select path from files join tainted using (version) where path <> '/samples/5'";
    assert_eq!(BTreeSet::from_iter(texts(&query(&cluster, recursive), "path")), tainted);
    let counted =
        "select count(*) as writes, count(distinct task) as tasks from lineage where access = 'wrote'";
    assert_eq!(query(&cluster, counted), [json!({"writes": 11 * groups, "tasks": 11 * groups})]);

    let explained = cluster.run(&["job", "explain", "night", "--json"]).ok().json();
    assert!(explained["slow_workers"][0]["worker"].as_str().unwrap().starts_with("slow/"), "{explained}");
    let slow =
        query(&cluster, "select id as task, worker from tasks where worker like 'slow/%' order by task");
    assert_eq!(
        query(&cluster, "select task, worker from stragglers where run_ms > 7900 order by task"),
        slow
    );
    let path = texts(explained["critical_path"].as_array().unwrap(), "task");
    let number = |id: &str| id.split_once('-').unwrap().1.parse::<usize>().unwrap();
    assert!(path.len() == 2 && number(&path[0]) / 10 == number(&path[1]), "{path:?}");
    let done = query(&cluster, "select sum(tasks_done) as done from history");
    assert_eq!(done[0]["done"], 11 * groups);
}

#[test]
fn a_step_that_is_just_long_is_blamed_on_no_worker() {
    let cluster = Cluster::start(&["--partitions=2", "--workers=2", "--slots=32"]);
    let sim = |id: String, after: &[&str], ms| json!({"id": id, "after": after, "sim": {"sleep_ms": ms}});
    let aligns = (0..40).map(|n| sim(format!("align-{n}"), &[], 1));
    let sorts = (0..6).map(|n| sim(format!("sort-{n}"), &[], 600_000));
    cluster.with_job("submit", "night", aligns.chain(sorts).chain([sim("index".into(), &[], 600_000)])).ok();
    let explain = || cluster.run(&["job", "explain", "night", "--json"]).ok().json();
    let long = "select id from tasks where state = 'running' and started_at < now() - interval '2 s'";
    eventually("the long tasks have run for a while", || query(&cluster, long).len() == 7);
    eventually("the index stands out", || explain()["stragglers"] != json!([]));
    let explained = explain();
    assert_eq!(texts(explained["stragglers"].as_array().unwrap(), "task"), ["index"]);
    assert_eq!(explained["stragglers"][0]["has_peers"], false);
    assert_eq!(explained["slow_workers"], json!([]));
}

#[test]
fn lineage_passes_through_links_on_a_shared_disk() {
    let shared = tempfile::tempdir().unwrap();
    let outside = format!("file://{}", shared.path().display());
    fs::create_dir(shared.path().join("v1")).unwrap();
    for (link, target) in [("latest", "v1"), ("last", "v1/second")] {
        std::os::unix::fs::symlink(target, shared.path().join(link)).unwrap();
    }
    let cluster = Cluster::start(&["--partitions=2", "--workers=1", "--outside", &outside]);
    cluster.put("/sample", b"bad");
    let url = |name| format!("{outside}/{name}");
    for (from, to) in [
        ("/sample".into(), url("v1/first")),
        (url("latest/first"), url("latest/second")),
        (url("last"), "/report".into()),
    ] {
        cluster
            .run(&[
                "exec",
                &format!("--input=a={from}"),
                &format!("--output=b={to}"),
                "--",
                "sh",
                "-c",
                "cp a b",
            ])
            .ok();
    }
    for (arguments, end) in
        [(&["/sample", "--downstream"][..], "wrote /report"), (&["/report"], "read /sample")]
    {
        let rows = lineage(&cluster, arguments);
        assert!(rows.iter().any(|row| row.ends_with(end)), "{rows:?}");
    }
}

#[test]
fn a_file_has_one_lineage_under_all_its_recorded_urls_and_a_folder_has_none() {
    let shared = tempfile::tempdir().unwrap();
    let outside = format!("file://{}", shared.path().display());
    fs::create_dir(shared.path().join("v1")).unwrap();
    for (link, target) in [("latest", "v1"), ("last", "latest/x")] {
        std::os::unix::fs::symlink(target, shared.path().join(link)).unwrap();
    }
    fs::write(shared.path().join("v1/sample"), "bad").unwrap();
    let cluster = Cluster::start(&["--partitions=2", "--workers=1", "--outside", &outside]);
    let url = |name| format!("{outside}/{name}");
    for (job, from, to) in [
        ("write", url("v1/sample"), url("latest/x")),
        ("far", url("last"), "/far".into()),
        ("near", url("v1/x"), "/near".into()),
    ] {
        cluster.with_job("run", job, [script("t", &[], "cp a b", json!({"a": from}), json!({"b": to}))]).ok();
    }
    for name in ["last", "latest/x", "v1/x"] {
        let mut written = lineage(&cluster, &[&url(name), "--downstream"]);
        written.retain(|row| row.contains(" wrote "));
        assert_eq!(written, ["1 far t wrote /far", "1 near t wrote /near"], "{name}");
        assert!(lineage(&cluster, &[&url(name)]).iter().any(|row| row.ends_with("v1/sample")), "{name}");
    }
    for folder in [url("v1"), url("v1/")] {
        let said = cluster.run(&["fs", "lineage", &folder, "--downstream"]).stderr;
        assert!(said.contains("is a folder, and only a file has a lineage"), "{said}");
    }
}

#[test]
fn a_urls_descendants_include_its_readers_in_the_job_that_wrote_it() {
    let shared = tempfile::tempdir().unwrap();
    let outside = format!("file://{}", shared.path().display());
    let cluster = Cluster::start(&["--partitions=2", "--workers=1", "--outside", &outside]);
    let (folder, url) = (format!("{outside}/aligned"), format!("{outside}/aligned/a"));
    let read = |id: &str, after: &[String], name: &str| {
        script(
            id,
            after,
            "cp in out",
            json!({"in": format!("{folder}/{name}")}),
            json!({"out": format!("/{id}")}),
        )
    };
    for job in ["first", "second"] {
        let align = script(
            "align",
            &[],
            &format!("mkdir d; echo {job} | tee d/a > d/b"),
            json!({}),
            json!({"d/": folder}),
        );
        let after = ["align".to_owned()];
        cluster
            .with_job(
                "run",
                job,
                [align, read(job, &after, "a"), read(&format!("beside-{job}"), &after, "b")],
            )
            .ok();
    }
    cluster.with_job("run", "third", [read("later", &[], "a")]).ok();
    let written = |origin: &str| {
        let rows = lineage(&cluster, &[origin, "--downstream"]);
        Vec::from_iter(rows.iter().filter_map(|row| Some(row.split_once(" wrote ")?.1.to_owned())))
    };
    assert_eq!(written(&url), ["/first", "/second", "/later"]);
    let versions =
        format!("select version from lineage where path = '{url}' and access = 'wrote' order by job");
    let versions = texts(&query(&cluster, &versions), "version");
    assert_eq!(written(&versions[0]), ["/first"]);
    assert_eq!(written(&versions[1]), ["/second", "/later"]);
}

#[test]
fn lineage_passes_an_outside_file_whose_mode_has_changed_and_tells_of_one_that_was_edited() {
    let shared = tempfile::tempdir().unwrap();
    let (file, outside) = (shared.path().join("bam"), format!("file://{}", shared.path().display()));
    let cluster = Cluster::start(&["--partitions=2", "--workers=1", "--outside", &outside]);
    let url = format!("{outside}/bam");
    let copy = |from: &str, to: &str| {
        cluster
            .run(&[
                "exec",
                &format!("--input=a={from}"),
                &format!("--output=b={to}"),
                "--",
                "sh",
                "-c",
                "cp a b",
            ])
            .ok()
    };
    let walk = |arguments: &[&str]| {
        let outcome = cluster.run(&[&["fs", "lineage", "--json"], arguments].concat()).ok();
        let rows: Vec<Value> = serde_json::from_slice(&outcome.stdout).unwrap();
        let gaps = rows.iter().filter(|row| !row["gap"].is_null()).map(|it| json!([it["path"], it["gap"]]));
        (texts(&rows, "path"), Vec::from_iter(gaps), outcome.stderr)
    };
    cluster.put("/sample", b"bad");
    copy("/sample", &url);
    fs::set_permissions(&file, Permissions::from_mode(0o660)).unwrap();
    copy(&url, "/first");
    let (paths, gaps, warning) = walk(&["/sample", "--downstream"]);
    assert!(paths.contains(&"/first".into()) && gaps.is_empty() && warning.is_empty(), "{paths:?} {gaps:?}");
    let (_, gaps, warning) = walk(&["/first"]);
    assert_eq!((gaps, warning), (vec![json!(["/sample", "no writer"])], String::new()));

    File::open(&file).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    copy(&url, "/second");
    for (arguments, unproven) in [(&["/sample", "--downstream"][..], "/second"), (&["/second"], "/sample")] {
        let (paths, gaps, warning) = walk(arguments);
        assert!(
            !paths.contains(&unproven.into()) && warning.contains("may not be all"),
            "{paths:?} {warning}"
        );
        assert_eq!(gaps, [json!([url, "changed"])]);
    }
}

#[test]
fn a_walk_keeps_to_the_memory_of_queries_and_no_query_is_repeated_after_its_store_has_died() {
    let cluster = Cluster::start(&["--partitions=1", "--workers=1", "--slots=4", "--sql-memory=32M"]);
    let reference = format!("/{}", "r".repeat(240)).repeat(4);
    let writes = Vec::from_iter((0..2000).map(|n| json!({"path": format!("{reference}/{n}"), "bytes": 0})));
    cluster.with_job("run", "reference", [json!({"id": "all", "sim": {"writes": writes}})]).ok();
    let reader = |n| {
        script(&format!("{n}"), &[], ": > o", json!({"r/": reference}), json!({"o": format!("/parts/{n}")}))
    };
    cluster.with_job("run", "parts", (0..100).map(reader)).ok();
    cluster
        .with_job("run", "merge", [script("m", &[], ": > o", json!({"p/": "/parts"}), json!({"o": "/all"}))])
        .ok();
    let pids = STORES.map(|name| cluster.node(name).pid.unwrap());
    let before = pids.map(peak_memory);
    cluster.run(&["fs", "lineage", "/all"]).fails(1, "--sql-memory");
    for (before, after) in before.into_iter().zip(pids.map(peak_memory)) {
        assert!(after < before + (100 << 20), "a store grew from {before} to {after} bytes");
    }

    let leader = cluster.leader(1);
    let ticks = |leader: &str| {
        let stat = fs::read_to_string(format!("/proc/{}/stat", cluster.node(leader).pid.unwrap())).unwrap();
        stat.rsplit_once(") ").unwrap().1.split(' ').nth(11).unwrap().parse::<u64>().unwrap()
    };
    let scans =
        Vec::from_iter((0..200).map(|n| format!("select count(*) from lineage where record % 997 = {n}")));
    let (mut query, idle) = (
        cluster.command(&["sql", &format!("select sum(n) from ({}) t(n)", scans.join(" union all "))]),
        ticks(&leader),
    );
    let asking = thread::spawn(move || Outcome::of(&mut query, b""));
    eventually("the leader works on the query", || ticks(&leader) > idle + 200 || asking.is_finished());
    cluster.terminate(&leader);
    let (leader, idle) = (cluster.leader(1), ticks(&cluster.leader(1)));
    eventually("the next leader works on the query", || ticks(&leader) > idle + 200 || asking.is_finished());
    assert!(!asking.is_finished(), "a stop is no death: {}", asking.join().unwrap().stderr);
    cluster.kill(&[&leader]);
    asking.join().unwrap().fails(3, "while it worked on the statement");
}

#[test]
fn the_nodes_history_tells_namesakes_apart_and_forgets_a_holders_old_disk() {
    let cluster = Cluster::start(&["--partitions=2", "--workers=0", "--holders=3"]);
    let worker = cluster.start_worker(&["--name=holder-1"]);
    let seen = |condition: &str| {
        let rows = format!(
            "select distinct role from node_history where node = 'holder-1' and {condition} order by 1"
        );
        texts(&query(&cluster, &rows), "role")
    };
    cluster.with_job("run", "job", [json!({"id": "a", "sim": {}})]).ok();
    eventually("both are in the history", || seen("true") == ["holder", "worker"]);
    drop(worker);
    eventually("the worker is lost", || seen("condition = 'lost'") == ["worker"]);

    cluster.kill(&["holder-1"]);
    cluster.wipe("holder-1");
    cluster.heal();
    let surveyed = || query(&cluster, "select surveyed_at from sys.team_slots where partition_id = 0");
    for _ in 0..2 {
        let before = surveyed();
        eventually("the nodes are surveyed", || surveyed() != before);
    }
    assert_eq!(query(&cluster, "select 1 from holders where condition = 'dead'").len(), 1);
    assert_eq!(seen("condition = 'dead'"), [""; 0]);
}

#[test]
fn the_history_agrees_with_the_tasks_on_failures_reruns_and_all_kinds_of_input() {
    let cluster = Cluster::start(&["--partitions=2", "--workers=0"]);
    let _worker = cluster.start_worker(&["--slots=32", "--programs=2"]);
    (0..3).for_each(|n| cluster.put(&format!("/in/{n}"), &[0; 1000]));
    let reader = |n| {
        let mut task = script(
            &format!("r{n}"),
            &[],
            "sleep 0.2; test $TABLESTACK_ATTEMPT = 2",
            json!({"a": "/in/0", "d/": "/in"}),
            json!({}),
        );
        task["retries"] = json!(1);
        task
    };
    cluster.with_job("run", "readers", (0..24).map(reader)).ok();
    let attempts =
        query(&cluster, "select sum(attempts) as attempts from tasks")[0]["attempts"].as_u64().unwrap();
    let sum = |column: &str| {
        query(&cluster, &format!("select sum({column}) as sum from history"))[0]["sum"].clone()
    };
    assert_eq!([sum("read_bytes"), sum("reruns"), sum("tasks_done")], [4000 * attempts, attempts - 24, 24]);

    let broken = (0..20).map(|n| script(&format!("b{n}"), &[], "true", json!({"a": "/missing"}), json!({})));
    cluster.with_job("run", "broken", broken).fails(1, "");
    for round in 2..5 {
        cluster.run(&["job", "retry", "broken"]).ok();
        cluster.run(&["job", "wait", "broken"]).fails(1, "");
        assert_eq!(sum("tasks_failed"), 20 * round);
    }
}
