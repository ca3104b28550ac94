//! What a lawless client sends: made-up calls and reads, most of them aimed at rows that exist.

use crate::choices::Choices;
use crate::invent::{Style, WORK_PARTITIONS, WORKERS, invent};
use crate::procedures::{Call, Read};
use bytes::Bytes;
use tablestack_engine::Database;
use tablestack_kernel::Os;
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::codec;
use tablestack_protocol::exchange::Exchange;
use tablestack_protocol::frames::{Ask, Wait};
use tablestack_protocol::holders::Finding;
use tablestack_protocol::mail::{ConsumeMail, RemoveMailbox, SendMail, Step};
use tablestack_protocol::procedure::{CallId, Invocation};
use tablestack_protocol::roles::{Right, Role};
use tablestack_protocol::{Inode, NodeId, PartitionId, Time};

pub const STORE: NodeId = NodeId(1);
/// The highest numbers of 16, 32 and 64 bits, as they are encoded.
const EXTREMES: [&[u8]; 3] =
    [b"\xff\xff\x03", b"\xff\xff\xff\xff\x0f", b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"];

pub fn bootstrap_map() -> ClusterMap {
    ClusterMap::bootstrap(vec![Store::new(STORE, "nowhere", "")], 1, WORK_PARTITIONS, 1)
}

/// A database that runs the operating system.
pub trait Kernel {
    fn os(&self) -> &Os;
}

impl Kernel for Database {
    fn os(&self) -> &Os {
        self.tables()
    }
}

pub struct Client {
    pub style: Style,
    calls: u128,
    stays: u64,
    sent: Vec<(Role, Ask)>,
}

impl Client {
    pub fn new(style: Style) -> Client {
        Client { style, calls: 0, stays: 0, sent: Vec::new() }
    }

    /// There is a database for each partition, in order.
    pub fn call(&mut self, choices: &mut Choices, databases: &[&Database], now: Time) -> Option<(Role, Ask)> {
        if !self.sent.is_empty() && choices.one_in(16) {
            // A retry, or a copy that was delayed.
            return self.sent.iter().rev().nth(choices.below(self.sent.len().min(40))).cloned();
        }
        let work = databases[1 + choices.below(WORK_PARTITIONS.into())];
        let mut call: Call = invent(choices, self.style, &|field| known(field, databases, work))?;
        let blob = Bytes::from_static(&[7; 24][..choices.pick(&[24, 24, 24, 24, 24, 3, 0])]);
        let partition = match choices.one_in(24) {
            true => choices.pick(databases).here(),
            false => self.aim(&mut call, choices, work),
        };
        let role = role(choices, call.listed().signature.right);
        let mut ask = self.ask(partition, call, blob, now);
        if let Ask::Call { invocation, can_wait, .. } = &mut ask {
            *can_wait = if choices.one_in(8) { Wait::ForTick } else { Wait::No };
            if choices.one_in(40) {
                *invocation = Invocation(garble(&invocation.0, choices).into());
            }
        }
        self.sent.push((role, ask.clone()));
        Some((role, ask))
    }

    pub fn read(&self, choices: &mut Choices, databases: &[&Database]) -> Option<(Role, Ask)> {
        let database = choices.pick(databases);
        let read: Read = invent(choices, self.style, &|field| known(field, databases, database))?;
        let read = read.invocation(None);
        let ask = Ask::Read { partition: database.here(), read, wait_ms: choices.pick(&[0, 150, u32::MAX]) };
        Some((choices.pick(&Role::ALL), ask))
    }

    /// Wraps a call as a real client would.
    pub fn ask(&mut self, partition: PartitionId, call: Call, blob: Bytes, now: Time) -> Ask {
        self.calls += 1;
        let id = (!call.listed().is_idempotent).then_some(CallId { at: now, nonce: self.calls });
        let proof = match &call {
            &Call::Exchange(Exchange { session, .. }) => {
                WORKERS.into_iter().find(|key| key.worker() == session.worker).map(|key| codec::encode(&key))
            }
            _ => None,
        };

        Ask::Call {
            partition,
            can_wait: Wait::No,
            proof: proof.unwrap_or_default(),
            invocation: call.invocation(id),
            blob,
        }
    }

    /// Fills in what chance would seldom get right, and says where the call belongs.
    fn aim(&mut self, call: &mut Call, choices: &mut Choices, work: &Database) -> PartitionId {
        match call {
            Call::Exchange(exchange) => self.aim_exchange(exchange, choices, work),
            Call::SendMail(SendMail { mailbox, .. })
            | Call::Step(Step { mailbox, .. })
            | Call::ConsumeMail(ConsumeMail { mailbox, .. })
            | Call::RemoveMailbox(RemoveMailbox { mailbox }) => return work.map().home_of(mailbox),
            Call::Submit(_) | Call::Grow(_) | Call::Transact(_) | Call::TouchUploads(_) => {}
            Call::DrainWorker(_) | Call::BeginUpload(_) | Call::NoteBlocks(_) => {}
            Call::OpenVolume(_) | Call::TouchVolumes(_) => {}
            Call::ReportHoldings(report) => {
                for (volume, finding) in &mut report.findings {
                    let holding = work.volume(*volume).and_then(|it| it.holding(report.identity.holder()));
                    if let (
                        Some(holding),
                        Finding::Whole { number }
                        | Finding::Lacking { number }
                        | Finding::Lost { number, .. },
                    ) = (holding, finding)
                    {
                        *number = holding.number;
                    }
                }
            }
            Call::Heartbeat(beat) => {
                beat.room_bytes = beat.room_bytes.saturating_mul(1 << 30);
                return PartitionId::MAP;
            }
            Call::SetLocks(set) => set.id.file = Inode::new(work.here(), set.id.file.0 % 2),
            Call::DateDirectory(date) => date.directory = Inode::new(work.here(), date.directory.0 % 8),
            _ => return PartitionId::MAP,
        }
        work.here()
    }

    fn aim_exchange(&mut self, exchange: &mut Exchange, choices: &mut Choices, database: &Database) {
        exchange.renewals = 0;
        exchange.leaving &= choices.one_in(8);
        let Some((id, session)) =
            choices.pick_from(database.os().scheduler.sessions.iter()).filter(|_| !choices.one_in(16))
        else {
            self.stays += 1;
            exchange.session.stay = self.stays;
            exchange.opening = invent(choices, self.style, &|_| Vec::new());
            if let Some(opening) = &mut exchange.opening {
                opening.worker.slots = opening.worker.slots.saturating_mul(choices.pick(&[1, 2, 4, 2_000]));
                exchange.lent = opening.worker.slots.into();
            }
            return;
        };
        exchange.session = *id;
        exchange.lent = session.released.saturating_add(exchange.lent.min(session.capacity.into()));
        let leases = session.leases.iter().cycle().skip(choices.below(session.leases.len().max(1)));
        for (report, lease) in exchange.reports.iter_mut().zip(leases) {
            report.lease_id = lease.lease_id;
            report.part = lease.finished.as_ref().map_or(0, |finished| finished.parts);
        }
    }
}

/// Mostly one that has the right.
fn role(choices: &mut Choices, right: Right) -> Role {
    let is_any = choices.one_in(8);
    choices.pick_from(Role::ALL.into_iter().filter(|role| is_any || role.may(right))).unwrap_or(Role::Store)
}

fn known(field: &str, databases: &[&Database], here: &Database) -> Vec<u64> {
    const MOST: usize = 8;
    let session =
        here.os().scheduler.sessions.iter().find(|(_, session)| !session.leases.is_empty()).into_iter();
    match field {
        "worker" => session.map(|(id, _)| id.worker.0).collect(),
        "stay" => session.map(|(id, _)| id.stay).collect(),
        "lease_id" => {
            session.flat_map(|(_, session)| &session.leases).map(|lease| lease.lease_id).take(MOST).collect()
        }
        "job" => databases[0].os().jobs.rows.iter().map(|(job, _)| job.0.into()).take(MOST).collect(),
        "upload" | "uploads" => here.content.uploads.iter().map(|(upload, _)| upload.0).take(MOST).collect(),
        "owner" => vec![here.here().0.into()],
        "serial" => here.volumes.volumes.iter().map(|&(serial, _)| serial).take(MOST).collect(),
        "directory" => here.os().files.visits.iter().map(|(directory, _)| directory.0).take(MOST).collect(),
        "inode" => here.os().files.names.entries().iter().map(|(_, node)| node.inode.0).take(MOST).collect(),
        "watch" => {
            here.os().files.names.entries().iter().take(MOST).filter_map(|(_, node)| node.watch()).collect()
        }
        "version" => here.os().mail.mailboxes.iter().map(|(_, mailbox)| mailbox.version).take(MOST).collect(),
        _ => Vec::new(),
    }
}

/// Changes one byte, or one number, of an encoding.
pub fn garble(bytes: &[u8], choices: &mut Choices) -> Vec<u8> {
    let at = choices.below(bytes.len().max(1));
    let byte = [choices.below(256) as u8];
    let word =
        choices.pick(&[&[][..], &[0], &[1], &[3], &byte, &byte, EXTREMES[0], EXTREMES[1], EXTREMES[2]]);
    [&bytes[..at], word, bytes.get(at + 1..).unwrap_or_default()].concat()
}
