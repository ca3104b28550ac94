//! Rows that have left memory are as good as any, also when their pages are damaged.

use crate::damage::SCRUB_NEVER;
use crate::harness::*;
use crate::recovery::{CHECKPOINT_OFTEN, rebuild_from};
use crate::web::get;
use serde_json::json;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;

/// Any store uses more than this, so it evicts every saved row.
const EVICT_ALL: &str = "--evict-above=1M";
const ALL_RESULTS: &str = "select id, result from tasks where job = 'old' order by id";

fn with_old_job(flags: &[&str]) -> Cluster {
    let cluster = Cluster::start(&[&[EVICT_ALL, CHECKPOINT_OFTEN, SCRUB_NEVER], flags].concat());
    let night = cluster.run(&["generate", "night", "--tasks=6000", "--seed=1"]).ok();
    fs::write(cluster.path("old.jsonl"), night.stdout).unwrap();
    cluster.run(&["run", &cluster.path("old.jsonl"), "--name=old"]).ok();
    cluster
}

fn page_reads(cluster: &Cluster, store: &str) -> u64 {
    let metrics = get(&cluster.http(store), "/metrics", &cluster.observers_password()).body;
    metrics
        .lines()
        .find_map(|line| line.strip_prefix("tablestack_page_reads_total "))
        .unwrap()
        .parse()
        .unwrap()
}

/// Spoils every byte of each partition's largest pack. A checkpoint may have deleted a pack by then.
fn spoil_largest_packs(cluster: &Cluster, store: &str) {
    for partition in fs::read_dir(cluster.node(store).data.join("checkpoints")).unwrap() {
        let packs = files_under(&partition.unwrap().path()).into_iter();
        let packs = packs.filter(|path| path.extension().is_some_and(|it| it == "pack"));
        let packs = packs.filter_map(|path| File::options().write(true).open(path).ok());
        if let Some(pack) = packs.max_by_key(|pack| pack.metadata().unwrap().len()) {
            pack.write_all_at(&noise(1, pack.metadata().unwrap().len() as usize), 0).unwrap();
        }
    }
}

#[test]
fn evicted_jobs_and_files_can_be_read_copied_moved_retried_and_removed() {
    let cluster = with_old_job(&[]);
    let results = cluster.run(&["sql", ALL_RESULTS]).ok().text();
    cluster.put("/old/input", b"kept");
    let reader = json!({"id": "reader", "sim": {"reads": ["/new/input"]}});
    assert_eq!(cluster.with_job("run", "failed", [reader]).code, Some(1));
    eventually("a query reads from the disk", || {
        let before = page_reads(&cluster, "store-1");
        assert_eq!(cluster.run(&["sql", ALL_RESULTS]).ok().text(), results);
        page_reads(&cluster, "store-1") > before + 20
    });
    rebuild_from(&cluster, "store-1");
    cluster.verify("old");

    cluster.run(&["fs", "mv", "/old", "/new"]).ok();
    assert_eq!(cluster.get("/new/input"), b"kept");
    cluster.run(&["job", "retry", "failed"]).ok();
    cluster.await_state("failed", "reader", "done");
    cluster.run(&["job", "rm", "old"]).ok();
    cluster.run(&["fs", "rm", "-r", "/night-1"]).ok();
    cluster
        .session()
        .await_rows("select (select count(*) from sys.tasks), (select count(*) from files)", "1|1");
}

#[test]
fn damaged_pages_are_fetched_from_other_replicas_and_written_anew() {
    let cluster = with_old_job(&[]);
    let results = cluster.run(&["sql", ALL_RESULTS]).ok().text();
    let is_answered = || {
        let answer = cluster.run(&["sql", ALL_RESULTS]);
        // The other replicas may not have saved that version of a page yet.
        assert!(answer.code != Some(0) || answer.text() == results);
        answer.code == Some(0)
    };
    eventually("damage has been met", || {
        spoil_largest_packs(&cluster, "store-2");
        is_answered();
        cluster.log("store-2").contains("does not match its checksum")
    });
    eventually("the query is answered", is_answered);
    cluster.verify("old");
    eventually("it is mended", || cluster.log("store-2").contains("mended the checkpoint"));
    assert!(is_running(cluster.node("store-2").pid.unwrap()));
}

#[test]
fn a_store_that_was_away_is_not_sent_the_history_that_it_has() {
    let cluster = with_old_job(&["--partitions=1", "--kept-log=1K"]);
    let away = STORES.into_iter().find(|&store| store != cluster.leader(1)).unwrap();
    let mut round = 0;
    // In the first round the store's checkpoint may be from before the job's end.
    eventually("less than a quarter of the pages is sent", || {
        round += 1;
        cluster.kill(&[away]);
        cluster.put_pieces(&format!("/new/{round}"), &noise(round, 2 << 20));
        cluster.heal();
        let log = cluster.log(away);
        let figure = |line: &str, name| line.split(name).nth(1)?.split(' ').next()?.parse::<u64>().ok();
        let mut sizes = log
            .lines()
            .filter_map(|line| figure(line, " page_bytes=").zip(figure(line, " sent_page_bytes=")));
        sizes.any(|(all, sent)| all > 100_000 && sent < all / 4)
    });
    rebuild_from(&cluster, away);
    cluster.verify("old");
}

#[test]
fn an_only_store_outlives_a_bad_sector_in_each_pack() {
    let cluster = with_old_job(&["--stores=1", "--partitions=1", "--slots=512"]);
    let results = cluster.run(&["sql", ALL_RESULTS]).ok().text();
    let folder = cluster.node("store-1").data.join("checkpoints/1");
    eventually("damage has been met", || {
        // The store may be writing the parity of the other packs.
        let guarded = files_under(&folder).into_iter().filter(|it| it.extension() == Some("parity".as_ref()));
        for pack in guarded.filter_map(|it| File::options().write(true).open(it.with_extension("pack")).ok())
        {
            let size = pack.metadata().unwrap().len();
            pack.write_all_at(&noise(1, (size as usize / 2).min(4096)), size / 2).unwrap();
        }
        assert_eq!(cluster.run(&["sql", ALL_RESULTS]).ok().text(), results);
        cluster.verify("old");
        cluster.log("store-1").contains("does not match its checksum")
    });
    cluster.kill_all();
    cluster.heal();
    cluster.verify("old");
    cluster.run(&["job", "rm", "old"]).ok();
    cluster.session().await_rows("select count(*) from sys.tasks", "0");
}
