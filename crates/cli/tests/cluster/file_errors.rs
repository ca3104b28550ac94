//! An error that passes is neither damage nor absence: once it is gone, everything is there, though all stores met it.
//!
//! `FILE_ERROR_ROUNDS=40` makes these tests try that many moments for each kind of operation.

use crate::bad_disk::build;
use crate::damage::SCRUB_OFTEN;
use crate::driving::Background;
use crate::harness::*;
use crate::recordings::read_files;
use crate::recovery::CHECKPOINT_OFTEN;
use rustix::io::Errno;
use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

const KINDS: [&str; 9] = ["open", "read", "write", "sync", "stat", "list", "rename", "remove", "mkdir"];
const ERRORS: [Errno; 4] = [Errno::MFILE, Errno::NOMEM, Errno::NOSPC, Errno::IO];
const IN_STORES: &str = "*/store-?/*";
const SMALL: [&str; 3] = ["--partitions=1", "--workers=0", CHECKPOINT_OFTEN];

/// See `file_errors.c`.
#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub kinds: &'static str,
    pub error: Errno,
    pub skip: usize,
    pub count: usize,
    pub pattern: &'static str,
}

impl Fault {
    /// Each kind of operation, with so many of the errors. A read is tried twice, so three in a row are needed.
    fn each(errors: usize, pattern: &'static str) -> impl Iterator<Item = Fault> {
        let rounds = std::env::var("FILE_ERROR_ROUNDS").map_or(1, |it| it.parse().unwrap());
        let of_round = move |round: usize| {
            (0..KINDS.len() * errors).map(move |case| {
                let (kind, turn) = (case % KINDS.len(), case / KINDS.len());
                let error = ERRORS[(kind + turn + round) % ERRORS.len()];
                Fault { kinds: KINDS[kind], error, skip: errors * round + turn, count: 3, pattern }
            })
        };
        (0..rounds).flat_map(of_round).inspect(|fault| eprintln!("{fault:?}"))
    }

    pub fn afflict<'a>(self, cluster: &Cluster, command: &'a mut Command) -> &'a mut Command {
        let Fault { kinds, error, skip, count, pattern } = self;
        let library = cluster.path("file_errors.so");
        command
            .env(
                "LD_PRELOAD",
                if Path::new(&library).exists() { library } else { build(cluster, "file_errors") },
            )
            .env("FILE_ERROR", format!("{kinds} {} {skip} {count} {pattern}", error.raw_os_error()))
            .env("FILE_ERROR_MARK", cluster.path("struck"))
            .env("FILE_ERROR_PAUSE", cluster.path("pause"))
    }
}

/// Stores that run under a fault, until this is dropped.
struct Afflicted<'a> {
    cluster: &'a Cluster,
    stores: Vec<Background>,
}

impl Afflicted<'_> {
    fn start(cluster: &Cluster, count: u32, fault: Fault) -> Afflicted<'_> {
        let start = |node| {
            let log = fs::File::options()
                .create(true)
                .append(true)
                .open(cluster.path(&format!("logs/afflicted-{node}.log")));
            let mut store = cluster.store_on(node, &format!("store-{node}"));
            store.args([SCRUB_OFTEN, CHECKPOINT_OFTEN]).stderr(log.unwrap());
            Background::start(fault.afflict(cluster, &mut store))
        };
        fs::create_dir_all(cluster.path("logs")).unwrap();
        Afflicted { cluster, stores: (1..=count).map(start).collect() }
    }

    fn has_stopped(&mut self) -> bool {
        self.stores.iter_mut().any(|store| store.0.try_wait().unwrap().is_some())
    }

    /// Waits until they all serve, or one has stopped.
    fn serve(&mut self) -> bool {
        eventually("they serve or stop", || {
            self.has_stopped() || self.cluster.run(&["status", "--timeout=1"]).code == Some(0)
        });
        !self.has_stopped()
    }

    /// Whether a command succeeds before a store stops.
    fn run(&mut self, arguments: &[&str]) -> bool {
        let mut command = Background::start(self.cluster.command(arguments).stdout(Stdio::null()));
        eventually("it has ended", || command.0.try_wait().unwrap().is_some() || self.has_stopped());
        command.0.try_wait().unwrap().is_some_and(|status| status.success())
    }
}

impl Cluster {
    #[track_caller]
    pub fn assert_struck(&self) {
        fs::remove_dir(self.path("struck")).expect("no operation has failed");
    }

    #[track_caller]
    fn assert_nothing_set_aside(&self) {
        let damaged = |store| Path::new(&self.path(store)).join("damaged").exists();
        assert_eq!(STORES.map(damaged), [false; 3]);
    }
}

/// Of sizes that ride in the log, lie on a blob log, and are in a volume.
fn content(number: usize) -> Vec<u8> {
    noise(number as u64, [1200, 60_000, 300_000][number % 3])
}

/// Six files, which have a checkpoint.
fn with_files(flags: &[&str]) -> Cluster {
    let cluster = Cluster::start(&[&SMALL[..], flags].concat());
    (0..6).for_each(|number| cluster.put(&format!("/{number}"), &content(number)));
    eventually("there is a checkpoint", || {
        cluster.nodes().iter().any(|store| store.data.join("checkpoints/1/manifest").exists())
    });
    cluster
}

#[track_caller]
fn assert_has(cluster: &Cluster, numbers: impl IntoIterator<Item = usize>) {
    numbers.into_iter().for_each(|number| assert!(cluster.get(&format!("/{number}")) == content(number)));
}

#[test]
fn no_error_in_a_start_a_checkpoint_or_a_scrub_loses_anything() {
    let (cluster, mut saved) = (with_files(&[]), Vec::from_iter(0..6));
    cluster.down().ok();
    for (number, fault) in (6..).zip(Fault::each(4, IN_STORES)) {
        let mut stores = Afflicted::start(&cluster, 3, fault);
        fs::write(cluster.path("local"), content(number)).unwrap();
        if stores.serve() && stores.run(&["fs", "put", &cluster.path("local"), &format!("/{number}")]) {
            saved.push(number);
        }
        cluster.assert_nothing_set_aside();
    }
    cluster.assert_struck();
    cluster.heal();
    assert_has(&cluster, saved);
}

#[test]
fn no_error_in_a_move_loses_anything() {
    let cluster = with_files(&["--stores=4"]);
    cluster.down().ok();
    for (fault, store) in Fault::each(1, IN_STORES).zip(["1", "2", "3", "4"].into_iter().cycle()) {
        fs::write(cluster.path("pause"), "").unwrap();
        let mut stores = Afflicted::start(&cluster, 4, fault);
        assert!(stores.serve() && stores.run(&["node", "undrain", "1", "2", "3", "4"]));
        fs::remove_file(cluster.path("pause")).unwrap();
        stores.run(&["node", "drain", store]);
    }
    cluster.assert_struck();
    cluster.heal();
    assert_has(&cluster, 0..6);
}

#[test]
fn no_error_in_a_backup_harms_the_earlier_one_or_passes_for_success() {
    let (old, new) = (with_files(&["--stores=1"]), Cluster::start(&SMALL));
    let (folder, mut in_backup) = (old.path("backup"), 6);
    old.take_backup();
    for (number, fault) in (6..).zip(Fault::each(4, "*/backup*")) {
        old.put(&format!("/{number}"), &content(number));
        if Outcome::of(fault.afflict(&old, &mut old.command(&["backup", &folder])), &[]).code == Some(0) {
            in_backup = number + 1;
        }
        old.run(&["restore", "--check", &folder]).ok();
    }
    old.assert_struck();
    new.restore_from(&old).ok();
    assert_has(&new, 0..in_backup);
}

#[test]
fn no_error_in_a_restore_loses_anything() {
    let old = with_files(&["--stores=1"]);
    old.take_backup();
    for fault in Fault::each(1, "*/store-?/restore*") {
        let new = Cluster::start(&[&SMALL[..], &["--stores=1"]].concat());
        new.down().ok();
        let mut store = Afflicted::start(&new, 1, fault);
        let has_succeeded = store.serve() && store.run(&["restore", &old.path("backup")]);
        drop(store);
        let _store = new.start_store_on(1, "store-1");
        eventually("it serves the files", || {
            new.run(&["fs", "stat", "/0", "--timeout=1"]).code == Some(0)
                || !has_succeeded && new.restore_from(&old).code == Some(0)
        });
        assert_has(&new, 0..6);
    }
}

#[test]
fn no_error_in_an_upgrade_loses_anything() {
    let sound = Cluster::recorded("format11/stopped");
    sound.heal();
    let files = read_files(&sound, "/plain/");
    drop(sound);
    for fault in Fault::each(1, "*/store-?/logs/*") {
        let cluster = Cluster::recorded("format11/stopped");
        Afflicted::start(&cluster, 3, fault).serve();
        cluster.heal();
        assert_eq!(read_files(&cluster, "/plain/"), files);
        cluster.assert_nothing_set_aside();
    }
}

/// A start checks a small checkpoint first, and then loads it. Either may meet the error.
#[test]
fn a_checkpoint_that_cannot_be_read_for_a_moment_is_not_set_aside() {
    let cluster = with_files(&[]);
    cluster.down().ok();
    for (kinds, skip) in [("open", 0), ("open", 1), ("read", 0), ("read", 3)] {
        let fault =
            Fault { kinds, error: Errno::MFILE, skip, count: 1000, pattern: "*/checkpoints/1/*.pack" };
        Afflicted::start(&cluster, 3, fault).serve();
        cluster.assert_nothing_set_aside();
    }
    cluster.assert_struck();
    cluster.heal();
    assert_has(&cluster, 0..6);
}

#[test]
fn an_append_to_a_disk_that_is_away_wipes_no_earlier_file() {
    let cluster = with_files(&["--stores=1"]);
    cluster.down().ok();
    fs::write(cluster.path("pause"), "").unwrap();
    let fault = Fault { kinds: "read,write", error: Errno::IO, skip: 0, count: 2, pattern: "*.segment" };
    let mut command = cluster.store_on(1, "store-1");
    let store = Background::start(fault.afflict(&cluster, &mut command).stderr(Stdio::null()));
    cluster.await_health();
    cluster.put("/6", &content(6));
    fs::remove_file(cluster.path("pause")).unwrap();
    cluster.run_with_input(&["fs", "put", "-", "/later", "--timeout=3"], &content(9));
    cluster.assert_struck();
    // Otherwise a restart would mend the page from the log.
    assert!(
        files_under(Path::new(&cluster.path("store-1/blob_logs")))
            .iter()
            .any(|file| { fs::read(file).unwrap().windows(1200).any(|bytes| bytes == content(6)) })
    );
    drop(store);
    cluster.heal();
    assert_has(&cluster, 0..7);
}

#[test]
fn a_log_that_cannot_be_read_for_a_moment_is_not_cut_off() {
    let cluster = Cluster::start(&["--stores=1", "--partitions=1", "--workers=0"]);
    cluster.down().ok();
    cluster.heal();
    (0..3).for_each(|number| cluster.put(&format!("/{number}"), &content(number)));
    cluster.kill_all();
    let logs = files_under(Path::new(&cluster.path("store-1/logs")));
    let newest = logs.iter().rfind(|file| file.extension().is_some_and(|it| it == "raftlog")).unwrap();
    // It lasts for one read of the whole file, and one of each page.
    let count = 1 + newest.metadata().unwrap().len().div_ceil(4096) as usize;
    let pattern = newest.to_str().unwrap().to_owned().leak();
    Afflicted::start(&cluster, 1, Fault { kinds: "read", error: Errno::IO, skip: 0, count, pattern }).serve();
    cluster.assert_struck();
    cluster.heal();
    assert_has(&cluster, 0..3);
}
