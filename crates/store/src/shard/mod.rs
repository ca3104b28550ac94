//! A shard's thread: it feeds inputs to the replicas, and hands their effects to whoever can wait.
//!
//! It takes all that has arrived at once, so the busier it is, the larger its batches.

mod crew;
mod inbox;

pub use inbox::{Inbox, Input, Payer};

use crate::disk::{Bulk, ShardDisk};
use crate::error::Result;
use crate::node::Node;
use crate::sockets::{Links, Outbox, send_checkpoint};
use crate::tidy;
use crew::{Crew, DiskWork, Save};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use tablestack_protocol::cluster::ReplicaStatus;
use tablestack_protocol::{Stamp, Time};
use tablestack_replica::{ConnectionId, Effect, Shard};

/// The longest sleep, which keeps a deadline of "never" within what a clock can count.
const LONGEST_SLEEP: Duration = Duration::from_secs(1);
/// Links are few and busy, so they keep large buffers.
const LINK_IDLE_BYTES: usize = 4 << 20;
const REPORT_INTERVAL: Duration = Duration::from_millis(5);

/// What a shard last said of itself. With it, a store gives its status without troubling any shard.
#[derive(Default)]
pub struct Report {
    pub stamp: Stamp,
    pub replicas: Vec<ReplicaStatus>,
    pub has_left: bool,
}

struct Host<'a> {
    node: &'a Arc<Node>,
    shard: Shard,
    clients: HashMap<ConnectionId, Arc<Outbox>>,
    links: Links,
    crew: Crew,
    /// What one poll has for the disk. It is handed over in one piece, and so synced in one.
    disk_work: Vec<DiskWork>,
    /// The outboxes that one poll has filled. Each is woken once, at the end.
    filled: Vec<Arc<Outbox>>,
    /// Who waits for an image, by the token of its request.
    image_replies: HashMap<u64, inbox::ImageReply>,
    images_wanted: u64,
}

pub fn run(node: &Arc<Node>, number: usize) -> Result<()> {
    let (settings, port) = (&node.settings, &node.shards[number]);
    let partitions = &node.layout.shards[number];
    let (origin, stamp) = (Instant::now(), wall_clock());
    port.report.lock().stamp = stamp;
    let map = node.maps.kept();
    let bulk = Bulk { cache_bytes: node.cache_share(), turnstile: node.turnstile.clone() };
    let (disk, starts) = ShardDisk::recover(&node.folder, number, partitions, &map, &bulk)?;
    port.disk.get_or_init(|| disk);

    let mut shard = Shard::new(settings.replica.clone(), settings.node, node.life, settings.map.clone());
    shard.hear(Duration::ZERO, stamp);
    shard.adopt(Duration::ZERO, map);
    starts.into_iter().for_each(|(partition, start)| shard.start(origin.elapsed(), partition, start));
    let mut host = Host {
        node,
        shard,
        clients: HashMap::new(),
        links: Links::new(node.clone(), LINK_IDLE_BYTES),
        crew: Crew::start(node, number),
        disk_work: Vec::new(),
        filled: Vec::new(),
        image_replies: HashMap::new(),
        images_wanted: 0,
    };

    let (mut inputs, mut effects) = (Vec::new(), Vec::new());
    let mut reported = Duration::ZERO;
    loop {
        let now = origin.elapsed();
        inputs.drain(..).for_each(|input| host.give(now, input));
        host.shard.poll(origin.elapsed(), &mut effects);
        effects.drain(..).for_each(|effect| host.carry_out(effect));
        host.crew.hand_over(&mut host.disk_work);
        host.filled.drain(..).for_each(|outbox| outbox.wake());
        if now >= reported + REPORT_INTERVAL {
            reported = now;
            let shard = &host.shard;
            *port.report.lock() =
                Report { stamp: shard.stamp(now), replicas: shard.status(), has_left: shard.has_left() };
            tidy::if_due();
        }
        port.inbox.take(&mut inputs, origin + host.shard.next_poll().min(now + LONGEST_SLEEP));
    }
}

impl Host<'_> {
    fn give(&mut self, now: Duration, input: Input) {
        let shard = &mut self.shard;
        match input {
            Input::Opened(connection, outbox) => drop(self.clients.insert(connection, outbox)),
            Input::Request(connection, request) => shard.request(now, connection, request),
            Input::Closed(connection) => {
                self.clients.remove(&connection);
                shard.connection_closed(connection);
            }
            Input::Peer(message) => shard.receive(now, message),
            Input::PeerLost(peer) => shard.peer_lost(peer),
            Input::Written(number) => shard.written(number),
            Input::LogRead(read, entries) => shard.log_read(read, entries),
            Input::CheckpointWanted(partition) => shard.hasten_checkpoint(partition),
            Input::CheckpointWritten(partition) => shard.checkpoint_written(partition),
            Input::CheckpointSent(partition, to) => shard.checkpoint_sent(partition, to),
            Input::CheckpointReceived(checkpoint) => shard.checkpoint_received(checkpoint),
            Input::PatchSent(partition, made) => shard.patch_sent(partition, made),
            Input::LogDamaged(partition) => shard.log_damaged(partition),
            Input::Shortage(shortage) => shard.set_shortage(shortage),
            Input::Inspect(look) => look(shard),
            Input::Discarded(partition) => shard.discarded(partition),
            Input::Map(map) => shard.adopt(now, map),
            Input::Leave => shard.leave(),
            Input::ImageWanted(partition, epoch, reply) => {
                self.images_wanted += 1;
                self.image_replies.insert(self.images_wanted, reply);
                shard.want_image(now, partition, epoch, self.images_wanted);
            }
            Input::ImagesReleased(epoch) => shard.release_images(epoch),
        }
    }

    fn carry_out(&mut self, effect: Effect) {
        match effect {
            Effect::Respond { to, response } => {
                if let Some(outbox) = self.clients.get(&to) {
                    outbox.put(&response, &mut self.filled);
                }
            }
            Effect::Send { to, message } if to == self.node.settings.node => {
                self.node.inbox_of(message.heading.partition).offer(message);
            }
            Effect::Send { to, message } => self.links.to(to).put(&message, &mut self.filled),
            Effect::Write(write) => self.disk_work.push(DiskWork::Write(write)),
            Effect::ReadLog(read) => self.crew.read_log(read),
            Effect::Checkpoint(checkpoint) => self.save(Save::Checkpoint(checkpoint)),
            Effect::ReleaseTape { partition, below, keep } => {
                self.save(Save::ReleaseTape { partition, below, keep })
            }
            Effect::SendPatch(order) => self.crew.send_patch(*order),
            Effect::KeepMap(map) => self.node.maps.offer(map),
            Effect::Discard(partition) => self.save(Save::Discard(partition)),
            Effect::SendCheckpoint { to, checkpoint } => send_checkpoint(self.node, to, checkpoint),
            Effect::Image { token, image } => {
                if let Some(reply) = self.image_replies.remove(&token) {
                    let _ = reply.send(image);
                }
            }
        }
    }

    fn save(&mut self, work: Save) {
        self.disk_work.push(DiskWork::Save(work));
    }
}

fn wall_clock() -> Stamp {
    let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Stamp { time: Time(since_1970.as_micros() as u64), ..Stamp::default() }
}
