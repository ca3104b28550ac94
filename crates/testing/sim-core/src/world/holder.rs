//! The host of a real holder, in a store or by itself.
//!
//! A holder is asynchronous, like a client, so it runs as a task. Its [`Drive`] leads back to the world's [`Volumes`].

use super::network::{Endpoint, Payload};
use super::volumes::Volumes;
use super::{Sim, World};
use crate::STORM;
use crate::record::count;
use bytes::Bytes;
use futures::future::pending;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rand::Rng;
use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tablestack_driver::task::Owned;
use tablestack_holder::{Disk, Pending, Room, Settings};
use tablestack_replica::ConnectionId;
use tablestack_wire::frames::{Request, Response, Tell};
use tablestack_wire::holders::Identity;
use tablestack_wire::roles::Role;
use tablestack_wire::volumes::VolumeId;
use tablestack_wire::{HolderId, Stamp};
use tokio::sync::mpsc;
use tokio::time::sleep;

/// Both are short, so that rot is found and a dead holder is replaced within a run.
const SCRUB_REST: Duration = Duration::from_secs(10);
const DEAD_AFTER: Duration = Duration::from_secs(9);

pub struct Holder {
    pub identity: Identity,
    pub disk_bytes: u64,
    /// Whether something else has filled the disk.
    pub is_full: bool,
    /// A separate holder's files, longest sync and life. A store's holder has the store's.
    pub volumes: Volumes,
    pub sync_ms: u64,
    pub bytes_read: u64,
    life: Option<u64>,
    connections: BTreeSet<ConnectionId>,
    /// The disk's count of changes, as this holder left it.
    changes: u64,
    /// All the volumes that it has ever written.
    written: BTreeSet<VolumeId>,
    process: Option<Process>,
}

struct Process {
    life: u64,
    requests: mpsc::UnboundedSender<(ConnectionId, Request)>,
    _task: Owned,
}

/// One life's way to its disk.
#[derive(Clone)]
struct Drive {
    sim: Arc<Sim>,
    place: Endpoint,
    life: u64,
}

impl Holder {
    pub(super) fn new(identity: Identity, sync_ms: u64) -> Holder {
        let (volumes, connections, written, process) = Default::default();
        let (disk_bytes, life) = (1 << 40, Some(0));
        Holder {
            identity,
            disk_bytes,
            is_full: false,
            volumes,
            sync_ms,
            bytes_read: 0,
            life,
            connections,
            changes: 0,
            written,
            process,
        }
    }

    pub fn id(&self) -> HolderId {
        self.identity.holder()
    }
}

impl World {
    pub fn holder(&mut self, place: Endpoint) -> &mut Holder {
        self.holders.get_mut(&place).expect("a holder is there")
    }

    pub fn volumes(&self, place: Endpoint) -> &Volumes {
        match place {
            Endpoint::Store(node) => &self.stores[&node].disk.volumes,
            _ => &self.holders[&place].volumes,
        }
    }

    /// Kills a separate holder. If its machine lives on, its clients hear their connections close.
    pub fn kill_holder(&mut self, place: Endpoint, machine_survives: bool) {
        let holder = self.holder(place);
        (holder.life, holder.connections) = Default::default();
        if machine_survives { self.network.close_clients_of(place) } else { self.lose_power(place) }
    }

    pub fn restart_holder(&mut self, place: Endpoint) {
        let life = self.network.random.random();
        self.holder(place).life.get_or_insert(life);
    }

    /// Kills a separate holder, and gives it an earlier copy of its disk.
    pub fn roll_back_holder(&mut self, place: Endpoint, copy: Volumes) {
        self.kill_holder(place, true);
        self.holder(place).volumes = copy;
        self.note_replaced_disks();
    }

    /// Gives a separate holder an empty disk. Its key was on the old one, so it becomes another holder.
    pub fn replace_holder(&mut self, place: Endpoint) {
        self.roll_back_holder(place, Volumes::default());
        self.holder(place).identity = Identity::Key(self.network.random.random());
    }

    /// Flips bits on a holder's disk, while it runs.
    pub fn rot(&mut self, place: Endpoint) {
        let (mut random, id) = (self.fork_random(), self.holder(place).id());
        let rotten = self.change_volumes(place, |volumes| volumes.rot(&mut random));
        self.copies.suspect(id, rotten);
    }

    pub(super) fn lose_power(&mut self, place: Endpoint) {
        let mut random = self.fork_random();
        self.change_volumes(place, |volumes| volumes.lose_power(&mut random));
    }

    /// Every change goes through here. So a disk that differs from how it was left has been replaced by a fault.
    fn change_volumes<T>(&mut self, place: Endpoint, change: impl FnOnce(&mut Volumes) -> T) -> T {
        let holder = self.holders.get_mut(&place).expect("a holder is there");
        let id = holder.id();
        let volumes = match place {
            Endpoint::Store(node) => &mut self.stores.get_mut(&node).expect("it is in the map").disk.volumes,
            _ => &mut holder.volumes,
        };
        if volumes.changes != holder.changes {
            volumes.changes = holder.changes + 1;
            self.copies.suspect(id, holder.written.clone());
        }
        let output = change(volumes);
        holder.changes = volumes.changes;
        output
    }

    pub(crate) fn note_replaced_disks(&mut self) {
        for place in Vec::from_iter(self.holders.keys().copied()) {
            self.change_volumes(place, |_| {});
        }
    }

    fn life(&self, place: Endpoint) -> Option<u64> {
        match place {
            Endpoint::Store(node) => self.stores[&node].life(),
            _ => self.holders[&place].life,
        }
    }

    /// Starts and ends the holders' tasks, so that each belongs to its process's present life.
    pub(super) fn tend_holders(&mut self, sim: &Arc<Sim>) {
        self.note_replaced_disks();
        for place in Vec::from_iter(self.holders.keys().copied()) {
            let (life, holder) = (self.life(place), self.holder(place));
            if holder.process.as_ref().map(|process| process.life) != life {
                holder.process = life.map(|life| {
                    let (requests, received) = mpsc::unbounded_channel();
                    let drive = Drive { sim: sim.clone(), place, life };
                    Process { life, requests, _task: Owned::spawn(live(drive, holder.identity, received)) }
                });
            }
        }
    }

    pub(super) fn accept(&mut self, server: Endpoint, connection: ConnectionId) -> io::Result<()> {
        if let Endpoint::Store(node) = server {
            return self.store(node).accept(connection);
        }
        let holder = self.holder(server);
        holder.life.ok_or(io::ErrorKind::ConnectionRefused)?;
        holder.connections.insert(connection);
        Ok(())
    }

    pub(super) fn hand_to_holder(&mut self, place: Endpoint, payload: Payload) {
        let is_open = |id| match place {
            Endpoint::Store(node) => self.stores[&node].has_connection(id),
            _ => self.holders[&place].connections.contains(&id),
        };
        match (payload, &self.holders[&place].process) {
            (Payload::Request(id, request), Some(process)) if is_open(id) => {
                drop(process.requests.send((id, request)))
            }
            (Payload::Request(id, _), Some(_)) => self.network.close(id),
            (Payload::Closed(id), _) => drop(self.holder(place).connections.remove(&id)),
            _ => {}
        }
    }
}

/// One life of a holder.
async fn live(
    drive: Drive,
    identity: Identity,
    mut requests: mpsc::UnboundedReceiver<(ConnectionId, Request)>,
) {
    let Drive { sim, place, .. } = &drive;
    let settings = Settings {
        identity,
        // Now and then the machine has booted, so the holder must wait until its last life is silent.
        seat: u64::from(drive.life % 8 == 7),
        incarnation: drive.life,
        name: format!("holder-{}", place.address()).into(),
        address: place.address(),
        zone: "".into(),
        machine: place.address(),
        host_id: 0,
        reserve: 0,
        scrub_rest: SCRUB_REST,
        dead_after: DEAD_AFTER,
    };
    let holder = tablestack_holder::Holder::open(Arc::new(drive.clone()), settings).await;
    let holder = &holder.expect("a simulated disk can be listed");
    let answer = async |connection, Request { id, ask, .. }| {
        let tell = |tell| {
            drive.with(move |world| {
                world.network.respond(connection, Response { stamp: Stamp::default(), tell })
            })
        };
        // Simulated clients have every right.
        let answer = holder.serve(Role::Store, ask, tell).await;
        tell(Tell::Answer { id, answer }).await
    };
    let mut run = pin!(async { holder.run(sim.connect(*place, STORM / 2).await).await });
    let mut answers = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            Some(()) = answers.next() => {}
            Some((connection, request)) = requests.recv() => answers.push(answer(connection, request)),
            why = &mut run => {
                tracing::info!(target: "holder", ?place, %why, "has stopped");
                return drive.with(|world| world.kill_holder(*place, true)).await;
            }
        }
    }
}

impl Drive {
    /// Waits out a pause. A life that has ended gets no further, even before its task is dropped.
    async fn with<T>(&self, act: impl FnOnce(&mut World) -> T) -> T {
        loop {
            let wait = {
                let mut world = self.sim.world();
                let wait = world.network.awake_at(self.place).saturating_sub(world.network.now);
                match world.life(self.place) == Some(self.life) {
                    true if wait.is_zero() => return act(&mut world),
                    is_alive => is_alive.then_some(wait),
                }
            };
            match wait {
                Some(wait) => sleep(wait).await,
                None => pending().await,
            }
        }
    }

    async fn change(&self, change: impl FnOnce(&mut Volumes, bool)) -> io::Result<()> {
        let act = |world: &mut World| {
            let luck = world.network.random.random();
            world.change_volumes(self.place, |volumes| change(volumes, luck))
        };
        self.with(act).await;
        Ok(())
    }

    /// Takes as long as up to one sync.
    async fn work(&self) {
        let draw = |world: &mut World| {
            let sync_ms = match self.place {
                Endpoint::Store(node) => world.store(node).wear.sync_ms,
                _ => world.holder(self.place).sync_ms,
            };
            Duration::from_millis(world.network.random.random_range(0..=sync_ms))
        };
        sleep(self.with(draw).await).await
    }

    fn look<T: Send + 'static>(&self, look: impl FnOnce(&Volumes) -> T + Send + 'static) -> Pending<'_, T> {
        self.with(move |world| Ok(look(world.volumes(self.place)))).boxed()
    }
}

impl Disk for Drive {
    fn list(&self) -> Pending<'_, Vec<(VolumeId, u64)>> {
        self.look(|volumes| {
            volumes.files().iter().map(|(&volume, file)| (volume, file.bytes() as u64)).collect()
        })
    }

    fn save(&self, volume: VolumeId, blocks: Vec<(u32, Bytes)>) -> Pending<'_, ()> {
        Box::pin(async move {
            let occupied = self.occupied(volume).await?;
            let is_overwritten = |offset: u32, len: usize| {
                occupied.iter().any(|part| part.start <= offset && offset + len as u32 <= part.end)
            };
            let new = blocks.iter().filter(|(offset, bytes)| !is_overwritten(*offset, bytes.len()));
            let bytes: usize = new.map(|(_, bytes)| bytes.len()).sum();
            if bytes as u64 > self.room().await?.free {
                count("disk: a holder found it full");
                return Err(io::ErrorKind::StorageFull.into());
            }
            self.with(|world| world.holder(self.place).written.insert(volume)).await;
            self.change(|volumes, _| volumes.write(volume, blocks)).await?;
            self.work().await;
            self.change(|volumes, _| volumes.sync(volume)).await
        })
    }

    fn read(&self, volume: VolumeId, range: Range<u32>) -> Pending<'_, Bytes> {
        let len = range.len() as u64;
        self.look(move |volumes| volumes.files().get(&volume).unwrap_or(&Default::default()).read(range))
            .inspect(move |_| self.sim.world().holder(self.place).bytes_read += len)
            .boxed()
    }

    fn occupied(&self, volume: VolumeId) -> Pending<'_, Vec<Range<u32>>> {
        self.look(move |volumes| {
            volumes.files().get(&volume).into_iter().flat_map(|it| it.occupied()).collect()
        })
    }

    fn punch(&self, volume: VolumeId, ranges: Vec<Range<u32>>) -> Pending<'_, ()> {
        self.work()
            .then(move |()| self.change(move |volumes, luck| volumes.punch(volume, &ranges, luck)))
            .boxed()
    }

    fn delete(&self, volume: VolumeId) -> Pending<'_, ()> {
        self.work().then(move |()| self.change(move |volumes, luck| volumes.delete(volume, luck))).boxed()
    }

    fn room(&self) -> Pending<'_, Room> {
        let room = |world: &mut World| {
            let (used, holder) = (world.volumes(self.place).bytes() as u64, world.holder(self.place));
            let free = if holder.is_full { 0 } else { holder.disk_bytes.saturating_sub(used) };
            Ok(Room { free, size: holder.disk_bytes })
        };
        self.with(room).boxed()
    }
}
