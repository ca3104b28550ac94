//! Holders and writers as the tests play them. Only their calls exist, and no bytes.

use crate::scenario::{Call, Kernel, MAP, Scenario};
use tablestack_engine::{Database, Header};
use tablestack_kernel::OS;
use tablestack_protocol::cluster::{ClusterMap, Store, StoreState};
use tablestack_protocol::content::NewContent;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::holders::{
    Finding, Heartbeat, Identity, Listing, ReportHoldings, Review, Reviewed, SetHolderState, Verdict,
};
use tablestack_protocol::procedure::{Answer, Read};
use tablestack_protocol::volumes::{
    OpenVolume, OpenedVolume, Place, Placed, Secret, Span, TouchVolumes, VolumeId,
};
use tablestack_protocol::{Format, HolderId, NodeId, Refusal, codec};

pub const OWNER: usize = 1;
pub const SECRET: Secret = Secret(7);
pub const DEAD_TICKS: u64 = 200;

/// The heartbeat of a separate holder, on a machine of its own.
pub fn beat(number: u128, zone: impl ToString) -> Heartbeat {
    Heartbeat {
        identity: Identity::Key(number),
        life: 0,
        seat: 0,
        name: format!("holder-{number}").into(),
        address: format!("machine-{number}:1").into(),
        zone: zone.to_string().into(),
        machine: format!("machine-{number}").into(),
        disk_bytes: 1 << 40,
        room_bytes: 1 << 40,
        unchecked_bytes: 0,
        dead_after_ticks: DEAD_TICKS,
        bulletin: 0,
        fetched_bytes: 0,
        host_id: 0,
    }
}

pub fn placed(volume: VolumeId, offset: u32, len: u32) -> Placed {
    Placed { place: Place { volume, span: Span { offset, len, checksum: offset } }, secret: SECRET }
}

pub fn content(blocks: impl IntoIterator<Item = Placed>) -> NewContent {
    NewContent::Placed(blocks.into_iter().collect())
}

impl Scenario {
    pub fn all(&self) -> Vec<usize> {
        (0..self.databases.len()).collect()
    }

    /// The holder is heard, and every partition is told.
    pub fn hear(&mut self, beat: Heartbeat) {
        self.call(MAP, beat).unwrap();
        self.drain(&self.all());
    }

    pub fn open_volume(&mut self, at: usize, wishes: OpenVolume) -> Result<OpenedVolume, Refusal> {
        let opened = self.call(at, OpenVolume { lock: SECRET.lock(), ..wishes })?;
        Ok(codec::decode(&opened).unwrap())
    }

    pub fn close_volume(&mut self, volume: VolumeId) {
        let close = TouchVolumes { touch: Vec::new(), close: vec![(volume, SECRET)] };
        self.call(volume.owner.0.into(), close).unwrap();
    }
}

/// One owner, three stores whose own holders are not heard, and some separate holders.
pub struct Farm {
    pub scenario: Scenario,
    /// The heartbeats that [`wait`](Self::wait) repeats.
    pub beating: Vec<Heartbeat>,
    identities: Vec<Identity>,
}

impl Farm {
    pub fn new(holders: impl IntoIterator<Item = Heartbeat>) -> Farm {
        Farm::beside(|node| Store::new(NodeId(node), &format!("store-{node}:1"), &node.to_string()), holders)
    }

    pub fn beside(store: impl Fn(u32) -> Store, holders: impl IntoIterator<Item = Heartbeat>) -> Farm {
        let map = ClusterMap::bootstrap((1..=3).map(store).collect(), 3, 1, 0);
        let mut scenario = Scenario::new(1);
        scenario.databases = map.partitions.keys().map(|&id| Database::new(&OS, id, map.clone())).collect();
        let mut farm = Farm { scenario, beating: Vec::new(), identities: Vec::new() };
        farm.add(holders);
        farm
    }

    /// Each holder is in a zone of its own.
    pub fn of(count: u128) -> Farm {
        Farm::new((0..count).map(|number| beat(number, number)))
    }

    /// As before `tablestack upgrade`.
    pub fn under(mut self, format: Format) -> Farm {
        for at in [MAP, OWNER] {
            let header = Header { format, ticks: 0, ..*self.scenario.databases[at].header() };
            self.scenario.entry_with(at, header, Vec::<Call>::new());
        }
        self
    }

    pub fn add(&mut self, holders: impl IntoIterator<Item = Heartbeat>) {
        self.beating.extend(holders);
        self.identities.extend(self.beating.iter().map(|beat| beat.identity));
        self.wait(0);
    }

    pub fn owner(&self) -> &Database {
        &self.scenario.databases[OWNER]
    }

    pub fn read<R: Read>(&self, read: R) -> R::Output {
        codec::decode(&self.owner().ask(&read).unwrap()).unwrap()
    }

    /// Lets so many ticks pass, ten in an entry.
    pub fn wait(&mut self, ticks: u64) {
        for step in 0..=ticks.div_ceil(10) {
            for at in [MAP, OWNER] {
                let header =
                    Header { ticks: 10 * u8::from(step > 0), ..*self.scenario.databases[at].header() };
                let beats = self.beating.iter().filter(|_| at == MAP).cloned().map(Call::from);
                self.scenario
                    .entry_with(at, header, beats)
                    .into_iter()
                    .for_each(|answer| _ = answer.unwrap());
                self.scenario.drain(&[MAP, OWNER]);
            }
        }
        self.owner().check().unwrap();
    }

    /// Returns its heartbeat.
    pub fn silence(&mut self, holder: HolderId) -> Heartbeat {
        self.beating.remove(self.beating.iter().position(|beat| beat.identity.holder() == holder).unwrap())
    }

    pub fn set_state(&mut self, holder: HolderId, state: StoreState) {
        self.scenario.call(MAP, SetHolderState { holder, state, accepts_loss: true }).unwrap();
        self.wait(20);
    }

    pub fn open(&mut self) -> VolumeId {
        self.scenario.open_volume(OWNER, OpenVolume::default()).unwrap().volume
    }

    /// Returns whether the volume may get more blocks.
    pub fn touch(&mut self, volume: VolumeId) -> bool {
        let spent =
            self.scenario.call(OWNER, TouchVolumes { touch: vec![(volume, SECRET)], close: Vec::new() });
        codec::decode::<Vec<VolumeId>>(&spent.unwrap()).unwrap().is_empty()
    }

    pub fn link(&mut self, name: &str, content: NewContent) -> Answer {
        let write = FileOp::Write { path: format!("/{name}").parse().unwrap(), content, replace: false };
        self.scenario.call(OWNER, Transact { ops: vec![write] })
    }

    pub fn delete(&mut self, name: &str) {
        let delete = FileOp::Delete { path: format!("/{name}").parse().unwrap(), recursive: false };
        self.scenario.call(OWNER, Transact { ops: vec![delete] }).unwrap();
    }

    /// A closed volume with one file, which has the volume's name.
    pub fn closed_volume(&mut self) -> VolumeId {
        let volume = self.open();
        self.link(&volume.to_string(), content([placed(volume, 0, 100)])).unwrap();
        self.scenario.close_volume(volume);
        volume
    }

    pub fn holders(&self, volume: VolumeId) -> Vec<HolderId> {
        self.owner().volume(volume).unwrap().holders().collect()
    }

    pub fn verdict(&self, holder: HolderId, volume: VolumeId) -> Verdict {
        let serials = volume.serial..volume.serial + 1;
        let reviewed =
            self.read(Review { holder, life: 0, changed_after: u64::MAX, serials, files: vec![(volume, 0)] });
        reviewed.verdicts.into_iter().find(|(named, _)| *named == volume).unwrap().1
    }

    pub fn changes(&self, holder: HolderId, changed_after: u64) -> Reviewed {
        self.read(Review { holder, life: 0, changed_after, serials: 0..0, files: Vec::new() })
    }

    #[track_caller]
    pub fn listing(&self, holder: HolderId, volume: VolumeId) -> Listing {
        match self.verdict(holder, volume) {
            Verdict::Closed(listing) => listing,
            other => panic!("{other:?}"),
        }
    }

    /// Whether the holder is told to delete its copy, and one that has missed this news finds the copy spare.
    pub fn is_relieved(&self, holder: HolderId, volume: VolumeId) -> bool {
        self.changes(holder, 0).verdicts.contains(&(volume, Verdict::Delete))
            && self.listing(holder, volume).is_spare()
    }

    pub fn report(&mut self, holder: HolderId, volume: VolumeId, finding: Finding) {
        let identity = *self.identities.iter().find(|identity| identity.holder() == holder).unwrap();
        self.scenario
            .call(OWNER, ReportHoldings { identity, life: 0, findings: vec![(volume, finding)] })
            .unwrap();
        self.owner().check().unwrap();
    }

    pub fn fill(&mut self, holder: HolderId, volume: VolumeId) {
        self.report(holder, volume, Finding::Whole { number: self.listing(holder, volume).number });
    }

    pub fn unsettled(&self) -> u64 {
        self.owner().protection(None).unsettled
    }
}
