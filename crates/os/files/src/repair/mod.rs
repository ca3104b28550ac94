//! Making the names one tree again, in the [repair](tablestack_engine::repair) after an unsafe recovery.
//!
//! | phase | does |
//! | --- | --- |
//! | `End` | Waiting calls are refused, and every borrowed name goes back ([`loans`]) |
//! | [`SPREADS`] | All partitions learn of every directory that any knows to have spread. Directories' names that have not come back are put back |
//! | [`GATHER`] | Each name moves to its home. A directory's maker learns when the directory got its newest name |
//! | [`WALK`] | A [`walk`] from the root reaches directories by their newest names |
//! | [`OLDER_NAMES`] | An older name is dropped, unless no other name has reached its directory |
//! | [`RESCUE`] | A directory that has lost its name gets a new one in the root |
//! | [`CYCLES`] | So does a moved directory that is still not reached |
//! | `Count` | What the walk has not reached is deleted, and the bytes of all other files are counted |
//! | `Check` | Each name is at its home, and each directory has exactly one name |

mod loans;
mod walk;

use crate::tables::{Files, Key};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tablestack_engine::repair::step_of;
use tablestack_engine::{Handle, Message, Sender, Txn};
use tablestack_protocol::files::{Node, Spread};
use tablestack_protocol::procedure::ServiceId;
use tablestack_protocol::procedures::FILES;
use tablestack_protocol::repair::Phase;
use tablestack_protocol::{Inode, Time};
use xxhash_rust::xxh3::xxh3_64;

const SPREADS: Phase = Phase::Mend(0);
const GATHER: Phase = Phase::Mend(1);
const WALK: Phase = Phase::Mend(2);
const OLDER_NAMES: Phase = Phase::Mend(3);
const RESCUE: Phase = Phase::Mend(4);
const CYCLES: Phase = Phase::Mend(5);

#[derive(Serialize, Deserialize)]
pub enum RepairMessage {
    /// The next step of a scan, which a partition sends to itself.
    Scan(Phase, Cursor),
    Spread(Inode, Arc<Spread>),
    /// Brings a name to its home. A name that is there already stays.
    HandOver(Key, Node),
    /// Tells a directory's maker that the directory got some name at this time.
    Named(Inode, Time),
    /// Tells a directory's maker that the walk has come to this name, which the directory got at this time.
    Claim(Inode, Key, Time),
    /// Has the walk go through a directory's names on the receiver, from this key on.
    Visit(Key),
    /// The directory keeps another name than this.
    DropName(Key),
    /// Brings the new name of a rescued directory to its home.
    Rescued(Key, Node),
}

impl Message for RepairMessage {
    const TO: ServiceId = FILES;
    const NUMBER: u8 = 1;
}

/// A table, and the key from which its scan goes on.
#[derive(Serialize, Deserialize)]
pub enum Cursor {
    Loans,
    Names(Key),
    OlderNames,
    Spreads(Inode),
    /// The directories that were made here, and have not spread.
    Directories(Inode),
    LentDirectories,
}

impl Handle<Files> for RepairMessage {
    fn handle(self, files: &mut Files, txn: &mut Txn, _: Sender) {
        let Some(phase) = txn.repair.phase() else { return };
        match self {
            RepairMessage::Scan(of, cursor) if of == phase => files.scan(txn, phase, cursor),
            RepairMessage::HandOver(key, node) => files.on_hand_over(txn, key, node),
            // The rest is late if another unsafe recovery has interrupted its repair.
            RepairMessage::Scan(..) => {}
            _ if phase == Phase::End => {}
            RepairMessage::Spread(directory, spread) => files.learn_spread(txn, directory, spread),
            RepairMessage::Named(directory, at) => files.on_named(directory, at),
            RepairMessage::Claim(directory, key, at) => files.on_claim(txn, directory, key, at),
            RepairMessage::Visit(from) => files.visit(txn, from),
            RepairMessage::DropName(key) => files.drop_name(txn, key),
            RepairMessage::Rescued(key, node) => files.on_rescued(txn, key, node),
        }
    }
}

impl Files {
    pub(crate) fn on_phase(&mut self, txn: &mut Txn, phase: Phase) {
        let (names, first) = (Cursor::Names(Key::default()), Inode::default());
        let scans = match phase {
            Phase::End => {
                self.end_sharing(txn);
                vec![Cursor::Loans]
            }
            SPREADS if !self.lent_directories.is_empty() => {
                vec![Cursor::Spreads(first), Cursor::LentDirectories]
            }
            SPREADS => vec![Cursor::Spreads(first)],
            GATHER => vec![names],
            WALK if txn.here() == Inode::ROOT.maker() => return self.reach(txn, Inode::ROOT),
            OLDER_NAMES => vec![Cursor::OlderNames],
            RESCUE | CYCLES => vec![Cursor::Spreads(first), Cursor::Directories(first)],
            Phase::Count | Phase::Check => vec![names, Cursor::Spreads(first), Cursor::Directories(first)],
            Phase::Serve => return self.resume_sharing(),
            Phase::Mend(_) | Phase::Free => return,
        };
        scans.into_iter().for_each(|cursor| txn.send(txn.here(), &RepairMessage::Scan(phase, cursor)));
    }

    fn scan(&mut self, txn: &mut Txn, phase: Phase, cursor: Cursor) {
        let next = match cursor {
            Cursor::Loans => {
                let step = step_of(self.names.loans().iter());
                each(txn, step, |txn, key, _| self.end_loan_in_repair(txn, &key)).map(|_| Cursor::Loans)
            }
            Cursor::LentDirectories => {
                let step = step_of(self.lent_directories.iter());
                each(txn, step, |_, key, node| self.put_back_directory(key, node))
                    .map(|_| Cursor::LentDirectories)
            }
            Cursor::Names(from) => {
                let step = step_of(self.names.entries().iter_from(&from));
                each(txn, step, |txn, key, node| self.mend_name(txn, phase, key, node)).map(Cursor::Names)
            }
            Cursor::OlderNames => {
                let step = step_of(self.older_names.iter());
                each(txn, step, |txn, key, of| self.settle_older_name(txn, of, key))
                    .map(|_| Cursor::OlderNames)
            }
            Cursor::Spreads(from) => {
                let step = step_of(self.spreads_from(from));
                each(txn, step, |txn, inode, _| self.mend_directory(txn, phase, inode)).map(Cursor::Spreads)
            }
            Cursor::Directories(from) => {
                let step = step_of(self.visits.iter_from(&from));
                each(txn, step, |txn, inode, _| self.mend_directory(txn, phase, inode))
                    .map(Cursor::Directories)
            }
        };
        next.into_iter().for_each(|cursor| txn.send(txn.here(), &RepairMessage::Scan(phase, cursor)));
    }

    fn mend_name(&mut self, txn: &mut Txn, phase: Phase, key: Key, node: Node) {
        let is_at_home = self.home(&key) == txn.here();
        match phase {
            GATHER if is_at_home => walk::tell_maker(txn, &node),
            GATHER => {
                self.names.write(&key, None);
                txn.send(self.home(&key), &RepairMessage::HandOver(key, node));
            }
            Phase::Count if self.is_reached(key.directory) => txn.count(&node.content),
            Phase::Count => _ = self.names.write(&key, None),
            Phase::Check => {
                txn.verify(is_at_home && self.knows(key.directory));
                if node.is_directory() {
                    txn.debit(fingerprint(node.inode));
                }
            }
            _ => {}
        }
    }

    /// `directory` was made here, or has spread.
    fn mend_directory(&mut self, txn: &mut Txn, phase: Phase, directory: Inode) {
        let is_own = directory.maker() == txn.here() && directory != Inode::ROOT;
        match phase {
            SPREADS => self.tell_spread(txn, directory),
            RESCUE | CYCLES if is_own => self.rescue_if_lost(txn, phase, directory),
            Phase::Count if !self.is_reached(directory) => _ = self.forget_directory(directory),
            Phase::Check if is_own => txn.credit(fingerprint(directory)),
            _ => {}
        }
    }

    /// The maker tells all homes of a spread. The other homes tell the maker, which may have forgotten it.
    fn tell_spread(&self, txn: &mut Txn, directory: Inode) {
        let Some(spread) = self.spread_of(directory) else { return };
        let (here, maker) = (txn.here(), directory.maker());
        for &to in spread.over.iter().filter(|&&to| to != here && (here == maker || to == maker)) {
            txn.send(to, &RepairMessage::Spread(directory, spread.clone()));
        }
    }

    /// If two partitions remember different spreads of one directory, the maker's holds.
    fn learn_spread(&mut self, txn: &mut Txn, directory: Inode, spread: Arc<Spread>) {
        if directory.maker() != txn.here() {
            self.keep_spread(directory, spread);
        } else if !self.has_spread(directory) {
            self.visits.remove(&directory);
            self.keep_spread(directory, spread);
            self.tell_spread(txn, directory);
        }
    }

    /// The name dates from before its directory spread. So a row that its new home has already is the later one.
    fn on_hand_over(&mut self, txn: &mut Txn, key: Key, node: Node) {
        if !self.names.entries().contains(&key) {
            walk::tell_maker(txn, &node);
            self.names.write(&key, Some(node));
        }
    }
}

/// Acts on the rows of one step, and returns the key of the next step.
fn each<K, V>(
    txn: &mut Txn,
    (rows, next): (Vec<(K, V)>, Option<K>),
    mut act: impl FnMut(&mut Txn, K, V),
) -> Option<K> {
    txn.spend(rows.len());
    rows.into_iter().for_each(|(key, value)| act(txn, key, value));
    next
}

fn fingerprint(directory: Inode) -> u64 {
    xxh3_64(&directory.0.to_le_bytes())
}
