//! The holders really have the copies that the owners' rows count on, and in the end nothing else.
//!
//! Readers fall back on other holders, so they would not notice that copies are missing. These checks look at the disks.

use crate::Promise;
use crate::promise::{DURABILITY, NO_LEAK, PROGRESS};
use crate::record::{count, ensure, violate};
use crate::world::{Endpoint, Sim, World};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tablestack_engine::Database;
use tablestack_engine::volumes::{Holding, Volume};
use tablestack_wire::stripes::{Cut, STRIPE_COPIES};
use tablestack_wire::volumes::{Part, Span, VolumeId};
use tablestack_wire::{HolderId, PartitionId};
use tokio::time::sleep;

const CHECK_EVERY: Duration = Duration::from_millis(100);
/// Longer than an untouched volume stays open, and a dead holder goes unreplaced.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Copies {
    /// The copies that a fault may have harmed, and that are not yet mended or replaced.
    suspects: BTreeMap<HolderId, BTreeSet<VolumeId>>,
    checked_at: BTreeMap<PartitionId, Duration>,
    /// The blocks that were found intact in each copy, and the version of its file at that time.
    intact: BTreeMap<(HolderId, VolumeId), (u64, BTreeSet<Span>)>,
}

impl Copies {
    pub(crate) fn suspect(&mut self, holder: HolderId, volumes: BTreeSet<VolumeId>) {
        self.suspects.entry(holder).or_default().extend(volumes);
    }

    /// The holders whose disks count as harmed.
    pub fn harmed(&self) -> impl Iterator<Item = HolderId> {
        self.suspects.iter().filter(|(_, volumes)| !volumes.is_empty()).map(|(&holder, _)| holder)
    }

    /// `database` must be the newest that any replica has had, since holders may have acted on that.
    pub(crate) fn watch(&mut self, world: &World, database: &Database) {
        let (owner, now) = (database.here(), world.network.now);
        if self.checked_at.get(&owner).is_some_and(|&at| now < at + CHECK_EVERY) {
            return;
        }
        self.checked_at.insert(owner, now);
        for (&holder, volumes) in &mut self.suspects {
            volumes.retain(|&id| {
                id.owner != owner
                    || database.volume_of_file(id).is_some_and(|(it, part)| it.file(part, holder).is_some())
            });
        }
        for (id, volume) in volumes_of(database) {
            self.check(world, database, id, volume);
        }
    }

    fn check(&mut self, world: &World, database: &Database, id: VolumeId, volume: &Volume) {
        let blocks = live_blocks(database, id);
        // For each block, the parts that are synced, or that a fault has taken.
        let mut parts = vec![Vec::new(); blocks.len()];
        for (part, holding) in volume.files() {
            let (holder, file) = (holding.holder, id.file(part));
            let spans = Vec::from_iter(blocks.iter().map(|&block| Cut::new(block, volume.width).span(part)));
            let has = self.find(world, holder, file, &spans);
            let suspects = self.suspects.entry(holder).or_default();
            // An open volume may yet gain a block that the holder had synced before the fault.
            if !volume.is_open() && !has.contains(&false) && suspects.remove(&file) {
                count("check: a harmed copy was intact again");
            }
            let is_suspect = suspects.contains(&file);
            ensure!(
                DURABILITY,
                is_suspect || !holding.is_whole || !has.contains(&false),
                "holder {holder} counts as whole, and has not synced all of volume {file}: {has:?}"
            );
            for ((parts, has), span) in parts.iter_mut().zip(has).zip(spans) {
                parts.extend((span.is_some() && (has || is_suspect)).then_some(part));
            }
        }
        let worth = |(&block, parts): (&Span, &Vec<Part>)| {
            let (pieces, width) =
                (BTreeSet::from_iter(parts.iter().flatten()), Cut::new(block, volume.width).width());
            let whole = parts.iter().filter(|part| part.is_none()).count();
            whole + if width > 0 { (pieces.len() + 1).saturating_sub(width.into()) } else { 0 }
        };
        // A block is linked with a majority of its copies or with all of its stripe, and loses any only to a fault.
        let least = if volume.is_striped() {
            database.copies().min(STRIPE_COPIES)
        } else {
            database.copies() / 2 + 1
        };
        let copies = Vec::from_iter(blocks.iter().zip(&parts).map(worth));
        let is_safe = copies.iter().all(|&copies| copies >= least);
        ensure!(DURABILITY, is_safe, "the blocks of volume {id} have only {copies:?} copies: {volume:?}");
    }

    /// Whether the holder has each block synced and intact, of those that its file should have.
    fn find(
        &mut self,
        world: &World,
        holder: HolderId,
        volume: VolumeId,
        blocks: &[Option<Span>],
    ) -> Vec<bool> {
        let Some(file) = place_of(world, holder).and_then(|place| world.volumes(place).synced(volume)) else {
            return blocks.iter().map(Option::is_none).collect();
        };
        let (version, intact) = self.intact.entry((holder, volume)).or_default();
        if std::mem::replace(version, file.version) != file.version {
            intact.clear();
        }
        let mut has = |span| intact.contains(&span) || file.has_intact(span) && intact.insert(span);
        blocks.iter().map(|span| span.is_none_or(&mut has)).collect()
    }
}

fn place_of(world: &World, holder: HolderId) -> Option<Endpoint> {
    world.holders.iter().find(|(_, it)| it.id() == holder).map(|(&place, _)| place)
}

fn volumes_of(database: &Database) -> impl Iterator<Item = (VolumeId, &Volume)> {
    let rows = database.volumes.volumes.iter();
    rows.map(|(serial, volume)| {
        (VolumeId { owner: database.here(), serial: *serial, lock: volume.lock }, volume)
    })
}

fn live_blocks(database: &Database, volume: VolumeId) -> Vec<Span> {
    let rows = database.volumes.blocks_of(volume.serial);
    rows.filter(|&(_, is_freed)| !is_freed).map(|(extent, _)| extent.into()).collect()
}

/// Once writers are idle, a healed cluster gives every block all its copies, and frees all other bytes.
pub async fn await_protection(sim: &Sim) {
    let deadline = sim.now() + PATIENCE;
    loop {
        sim.world().learn_map();
        let Some((promise, what)) = first_flaw(&sim.world()) else { return };
        if sim.now() >= deadline {
            return violate(promise, what);
        }
        sleep(Duration::from_millis(537)).await;
    }
}

fn first_flaw(world: &World) -> Option<(Promise, String)> {
    let mut wanted: BTreeMap<Endpoint, usize> = BTreeMap::new();
    for database in world.databases() {
        for (id, volume) in volumes_of(database) {
            let blocks = live_blocks(database, id);
            let intact = |(part, holding): (Part, &Holding)| {
                let spans =
                    Vec::from_iter(blocks.iter().filter_map(|&it| Cut::new(it, volume.width).span(part)));
                let place = place_of(world, holding.holder).filter(|_| holding.is_whole)?;
                let file = world.volumes(place).synced(id.file(part));
                let is_intact = spans.iter().all(|&span| file.is_some_and(|file| file.has_intact(span)));
                is_intact.then(|| (part, place, spans.iter().map(|span| span.len as usize).sum::<usize>()))
            };
            let files = Vec::from_iter(volume.files().filter_map(intact));
            let due = match volume.is_striped() && database.copies() == STRIPE_COPIES {
                true => Vec::from_iter(volume.parts()),
                false => vec![None; database.copies()],
            };
            let mut parts = Vec::from_iter(files.iter().map(|&(part, ..)| part));
            parts.sort();
            let counts = [volume.files().count(), volume.all_holders().len()];
            if volume.is_open() || parts != due || counts != [due.len(); 2] {
                return Some((PROGRESS, format!("volume {id} is intact on {files:?}, and is {volume:?}")));
            }
            files.into_iter().for_each(|(_, place, bytes)| *wanted.entry(place).or_default() += bytes);
        }
    }
    world.serving_holders().find_map(|place| {
        let (has, wanted) = (world.volumes(place).bytes(), wanted.get(&place).copied().unwrap_or(0));
        (has != wanted)
            .then(|| (NO_LEAK, format!("{place:?} has {has} bytes of volumes, for {wanted} live ones")))
    })
}
