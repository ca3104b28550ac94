//! The pins of backups, and the calls of a restore.

use crate::holders::{Farm, OWNER};
use crate::scenario::{Call, MAP, Scenario, write};
use tablestack_protocol::backup::{
    BackupRefusal, CloseForRestore, CommitRestore, PIN_TICKS, PinBytes, Plan, PlanRestore, UnpinBytes,
};
use tablestack_protocol::cluster::FolderId;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::exchange::{Exchange, Opening, Worker};
use tablestack_protocol::files::Transact;
use tablestack_protocol::{NodeId, Refusal, SessionId, Time, WorkerId, codec};

impl Farm {
    /// Makes a small file and a large one, and returns their names.
    fn two_files(&mut self) -> [String; 2] {
        let large = self.closed_volume().to_string();
        let small = format!("small-{large}");
        self.scenario.blob_bytes = 1;
        self.link(&small, NewContent::InBlob { offset: 0, len: 1, checksum: 0 }).unwrap();
        self.scenario.blob_bytes = 0;
        [small, large]
    }

    fn on_owner(&mut self, call: impl Into<Call>) {
        self.scenario.call(OWNER, call).unwrap();
    }

    fn blobs_and_blocks(&mut self) -> (usize, usize) {
        self.wait(10);
        (self.owner().content.blobs.len(), self.owner().content.blocks.len())
    }
}

#[test]
fn a_pin_keeps_what_its_snapshot_names_until_the_last_backup_has_ended_or_died() {
    let mut farm = Farm::of(3);
    let earlier = farm.two_files();
    let bounds = Some(farm.owner().head_of_backup().bounds);
    (1..=2).for_each(|backup| farm.on_owner(PinBytes { backup, bounds }));
    let later = farm.two_files();
    earlier.iter().chain(&later).for_each(|name| farm.delete(name));
    assert_eq!(farm.blobs_and_blocks(), (1, 1));

    farm.on_owner(UnpinBytes { backup: 1 });
    farm.wait(PIN_TICKS / 2);
    farm.on_owner(PinBytes { backup: 2, bounds });
    farm.wait(PIN_TICKS - 20);
    assert_eq!(farm.blobs_and_blocks(), (1, 1));
    farm.wait(20);
    assert_eq!(farm.blobs_and_blocks(), (0, 0));
    assert_eq!(Vec::from_iter(farm.owner().census().into_iter().filter(|row| row.1 > 0)), []);
}

#[test]
fn only_an_empty_partition_closes_and_it_stays_empty() {
    let (mut scenario, save) = (Scenario::new(1), Transact { ops: vec![write("/file", true)] });
    scenario.call(OWNER, CloseForRestore::Close(1)).unwrap();
    assert_eq!(scenario.call(OWNER, save.clone()), Err(Refusal::Restoring));
    scenario.call(OWNER, CloseForRestore::Reopen(1)).unwrap();
    scenario.call(OWNER, save.clone()).unwrap();
    let refusal = scenario.call(OWNER, CloseForRestore::Close(2)).unwrap_err();
    assert!(matches!(refusal.named(), Some(BackupRefusal::NotEmpty(..))));
    scenario.call(OWNER, save).unwrap();
}

fn begin(scenario: &mut Scenario) -> u64 {
    codec::decode(&scenario.call(MAP, CloseForRestore::Begin).unwrap()).unwrap()
}

#[test]
fn a_late_step_of_a_restore_neither_closes_nor_opens_a_partition() {
    use CloseForRestore::{Close, Reopen};
    let serves_after = |steps: &[CloseForRestore]| {
        let mut scenario = Scenario::new(1);
        steps.iter().for_each(|&step| _ = scenario.call(OWNER, step));
        scenario.call(OWNER, Transact { ops: vec![write("/file", true)] }).is_ok()
    };
    assert!(serves_after(&[Reopen(1), Close(1)]));
    assert!(serves_after(&[Close(1), Reopen(2), Close(1)]));
    assert!(!serves_after(&[Close(2), Reopen(1)]));
    assert!(!serves_after(&[Reopen(1), Close(2), Close(2)]));
}

#[test]
fn only_the_latest_plan_of_a_cluster_that_has_stayed_closed_is_committed() {
    let scenario = &mut Farm::of(3).scenario;
    let mut origin = scenario.databases[MAP].map().clone();
    origin.bootstrap_folders.insert(NodeId(1), FolderId(1));
    let plan = |scenario: &mut Scenario| {
        let attempt = begin(scenario);
        scenario.call(MAP, CloseForRestore::Close(attempt)).unwrap();
        let call = PlanRestore { origin: origin.clone(), term: 0, block_bytes: 0, is_trial: false };
        CommitRestore { plan: codec::decode::<Plan>(&scenario.call(MAP, call).unwrap()).unwrap().id }
    };
    let (first, second) = (plan(scenario), plan(scenario));
    assert_eq!(scenario.call(MAP, first), Err(BackupRefusal::Superseded.into()));
    let attempt = begin(scenario);
    scenario.call(MAP, CloseForRestore::Reopen(attempt)).unwrap();
    assert_eq!(scenario.call(MAP, second), Err(BackupRefusal::Superseded.into()));
    let third = plan(scenario);
    (0..2).for_each(|_| _ = scenario.call(MAP, third.clone()).unwrap());
    assert_eq!(scenario.call(MAP, CloseForRestore::Reopen(u64::MAX)), Err(Refusal::Restoring));
}

#[test]
fn an_idle_worker_on_its_way_to_another_partition_keeps_no_restore_out() {
    let mut scenario = Scenario::new(2);
    let worker = Worker { name: "idle".into(), node: "node".into(), slots: 1, equipment: Default::default() };
    let exchange = Exchange {
        session: SessionId { worker: WorkerId(0), stay: 1 },
        opening: Some(Opening { worker, at: Time(1), rests: false }),
        lent: 1,
        reserve: 0,
        leaving: false,
        goes_on: false,
        resend_from: None,
        renewals: 0,
        reports: vec![],
        lent_amounts: Default::default(),
        widest_elsewhere: 0,
    };
    scenario.call(1, exchange.clone()).unwrap();
    scenario.call(1, Exchange { opening: None, leaving: true, goes_on: true, ..exchange }).unwrap();
    assert!(scenario.databases[1].census().contains(&("draining sessions", 1)));
    scenario.call(1, CloseForRestore::Check).unwrap();
}
