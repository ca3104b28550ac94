//! The repair after an unsafe recovery: who is refused, how large its steps are, and what it counts.

use crate::scenario::{Call, Kernel, MAP, Scenario, write};
use crate::two_names::{delete, rename};
use tablestack_engine::{Database, Header};
use tablestack_files::Key;
use tablestack_kernel::Os;
use tablestack_protocol::cluster::GetMap;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::repair::{Findings, Phase};
use tablestack_protocol::{Format, Inode, Refusal};

const HOME: usize = 1;
const OTHER: usize = 2;
const ALL: [usize; 5] = [MAP, HOME, OTHER, 3, 4];

impl Scenario {
    /// One partition goes back to `earlier` by the unsafe recovery with this number, and the cluster is repaired.
    pub fn recover(&mut self, at: usize, earlier: Database, number: u32) {
        self.databases[at] = earlier;
        self.begin_recovery(number);
        self.repair();
    }

    pub fn begin_recovery(&mut self, unsafe_recoveries: u32) {
        for at in 0..self.databases.len() {
            let header = Header { unsafe_recoveries, ticks: 0, ..*self.databases[at].header() };
            self.entry_with(at, header, None::<Call>);
        }
    }

    /// Each partition runs an entry and takes a batch from each other. Returns whether anything was left to do.
    fn step(&mut self) -> bool {
        let (all, mut is_busy) = (0..self.databases.len(), false);
        for to in all.clone() {
            self.entry(to, None::<Call>);
            all.clone().filter(|&from| from != to).for_each(|from| is_busy |= self.deliver_one(from, to));
        }
        is_busy || self.databases.iter().any(|database| !database.streams.is_drained())
    }

    pub fn repair(&mut self) {
        while self.step() {}
        for database in &self.databases {
            assert_eq!(database.repair.progress().unwrap().phase, Phase::Serve);
            database.check().unwrap();
        }
    }

    pub fn findings(&self) -> Findings {
        let each = self.databases.iter().map(|database| database.repair.progress().unwrap().findings);
        each.fold(Findings::default(), Findings::plus)
    }

    /// Once all loans have fallen idle, no row is left.
    #[track_caller]
    pub fn assert_empty(&mut self) {
        for at in (0..10).flat_map(|_| 0..self.databases.len()).collect::<Vec<_>>() {
            self.entry_with(at, Header { ticks: 100, ..*self.databases[at].header() }, None::<Call>);
            while self.step() {}
        }
        let left = self.databases.iter().flat_map(Database::census).filter(|&(_, rows)| rows > 0);
        assert_eq!(Vec::from_iter(left), []);
    }
}

#[test]
fn no_partition_serves_until_all_have_been_checked() {
    let mut scenario = Scenario::with_bulk();
    scenario.begin_recovery(1);
    while scenario.databases.iter().any(|it| it.repair.progress().unwrap().phase < Phase::Check) {
        for at in ALL {
            assert_eq!(
                scenario.call(at, Transact { ops: vec![write("/file", false)] }),
                Err(Refusal::Repairing)
            );
            assert_eq!(scenario.databases[at].ask(&GetMap), Err(Refusal::Repairing));
        }
        scenario.step();
    }
    scenario.repair();
    scenario.transact(OTHER, [write("/file", false)], &ALL);
    assert_eq!(scenario.paths(), ["/file"]);
}

#[test]
fn a_cluster_that_fails_the_check_stays_closed_until_it_is_repaired_again() {
    let mut scenario = Scenario::with_bulk();
    scenario.transact(HOME, [write("/first/file", false)], &ALL);
    scenario.begin_recovery(1);
    while scenario.databases[HOME].repair.phase() != Some(Phase::Free) {
        scenario.step();
    }
    let names = &mut scenario.databases[HOME].tables_mut::<Os>().files.names;
    let key = |name: &str| Key { directory: Inode::ROOT, name: name.into() };
    names.write(&key("second"), names.entries().get(&key("first")).cloned());
    while scenario.step() {}
    assert!(scenario.databases[MAP].repair.progress().unwrap().has_failed);
    assert!(scenario.databases.iter().all(|database| database.repair.is_under_way()));

    scenario.begin_recovery(2);
    scenario.repair();
    assert_eq!(scenario.paths(), ["/first/file"]);
}

#[test]
fn many_files_on_full_stores_are_counted_in_bounded_steps_beside_a_slow_partition() {
    const FILES: u32 = 150_000;
    let mut scenario = Scenario::with_bulk();
    scenario.blob_bytes = 1000;
    for call in 0..FILES / 1000 {
        let file = |offset| FileOp::Write {
            path: format!("/top/{call}/{offset}").parse().unwrap(),
            content: NewContent::InBlob { offset, len: 1, checksum: u32::MAX },
            replace: false,
        };
        let directory = format!("/top/{call}").parse().unwrap();
        scenario
            .call(HOME, Transact { ops: vec![FileOp::MakeDirectory { path: directory, existing_ok: false }] })
            .ok();
        scenario.transact(OTHER, Vec::from_iter((0..1000).map(file)), &ALL);
    }
    for at in ALL {
        scenario.entry_with(at, Header { held: true, ..*scenario.databases[at].header() }, None::<Call>);
    }
    scenario.begin_recovery(1);
    while scenario.databases[HOME].repair.is_under_way() {
        // Nobody takes what it sends meanwhile.
        for _ in 0..10 {
            let before = scenario.findings().rows;
            scenario.entry(HOME, None::<Call>);
            assert!(scenario.findings().rows - before < 40_000);
        }
        assert!(scenario.databases[HOME].outboxes().map(|(_, outbox)| outbox.bytes()).sum::<u64>() < 600_000);
        scenario.step();
    }
    scenario.repair();
    assert_eq!(scenario.databases[OTHER].content.blobs.len(), FILES as usize);
    scenario.transact(HOME, [delete("/top")], &ALL);
    scenario.assert_empty();
}

#[test]
fn a_name_is_in_one_place_though_its_loan_crossed_with_an_unsafe_recovery() {
    for hops in 0..4 {
        let mut scenario = Scenario::with_bulk();
        scenario.transact(HOME, [write("/file", false)], &ALL);
        scenario.call(OTHER, Transact { ops: vec![write("/file", true)] }).unwrap_err();
        for (from, to) in [(OTHER, HOME), (HOME, OTHER)].into_iter().cycle().take(hops) {
            scenario.deliver_one(from, to);
        }
        scenario.begin_recovery(1);
        scenario.repair();
        assert_eq!(scenario.paths(), ["/file"]);
        scenario.transact(OTHER, [delete("/file")], &ALL);
        scenario.assert_empty();
    }
}

#[test]
fn a_recovery_of_format_11_that_the_upgrade_has_interrupted_ends_with_a_repair() {
    let mut scenario = Scenario::with_bulk();
    for format in [Format::OLDEST, Format::CURRENT] {
        for at in ALL {
            let header = Header { format, unsafe_recoveries: (at == HOME).into(), ..Header::default() };
            scenario.entry_with(at, header, None::<Call>);
        }
    }
    assert_eq!(scenario.databases[HOME].ask(&GetMap), Err(Refusal::Repairing));
    scenario.repair();
    scenario.transact(OTHER, [write("/directory/file", false)], &ALL);
    assert_eq!(scenario.paths(), ["/directory/file"]);
    scenario.transact(HOME, [delete("/directory")], &ALL);
    scenario.assert_empty();
}

#[test]
fn no_loan_outlasts_a_second_unsafe_recovery_at_any_step_of_the_first_repair() {
    for steps in 0.. {
        let mut scenario = Scenario::with_bulk();
        scenario.call(OTHER, Transact { ops: vec![write("/top/file", false)] }).unwrap_err();
        scenario.drain(&ALL);
        assert!(!scenario.databases[OTHER].os().files.names.loans().is_empty());
        scenario.begin_recovery(1);
        let is_interrupted = (0..steps).all(|_| scenario.step());
        scenario.begin_recovery(2);
        scenario.repair();
        scenario.transact(HOME, [rename("/top", "/moved")], &ALL);
        assert!(!scenario.sees(OTHER, "/top") && scenario.sees(OTHER, "/moved/file"));
        if !is_interrupted {
            break;
        }
    }
}
