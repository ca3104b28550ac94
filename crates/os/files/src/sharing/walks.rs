//! Walks: how a task finds a path whose names are elsewhere, in one trip and without loans.
//!
//! The task's partition, the *reader*, sends the rest of the path to the home of the first name that it misses. Each home
//! passes the names that it has, and sends the walk on. The last home answers with the [`Trail`]. So the hops count the
//! changes of home, and not the names. [Reader bits](super::readers) keep the trail true.
//!
//! A walk never waits. It stops at a name that does not exist, is watched, is to be changed, or is wanted by a writer.
//! The home takes that as a request for a loan. A transaction that misses a name of its own trails borrows that name, and
//! so does one that has walked too often. So the oldest transaction still always ends.

use super::readers::generation;
use crate::messages::{FileMessage, Walk};
use crate::tables::{Demand, Files, Key, Loan, Need, TRAIL_NAMES, Trail, TxnTimestamp};
use tablestack_engine::Txn;
use tablestack_protocol::files::Node;
use tablestack_protocol::{Inode, Name, PartitionId, path};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A name or a path that a partition has missed so often lately is worth loans, since a loan serves any number of tasks.
const POPULAR: u16 = 3;

/// The end of a path, from the first name that a plan has missed.
pub(crate) struct Way {
    pub first: Key,
    pub names: Box<str>,
    /// What the plan needs of the directories on the way, and of the last name.
    pub needs: (Need, Need),
    /// A hash of the whole path.
    pub path_hash: u64,
}

impl Way {
    pub fn first_need(&self) -> Need {
        if self.names.len() == self.first.name.len() { self.needs.1 } else { self.needs.0 }
    }
}

/// What becomes of a walk at one name.
enum Turn {
    Passes,
    GoesTo(PartitionId),
    /// It is `whole` if the reader now has all of the path.
    Ends {
        is_whole: bool,
    },
}

impl Files {
    /// Sends a walk on its way, unless the first name is better borrowed. The way is then returned.
    pub(crate) fn begin_walk(&mut self, txn: &mut Txn, timestamp: TxnTimestamp, way: Way) -> Result<(), Way> {
        let home = self.home(&way.first);
        // Only a request for a loan finds a name at the top while its home is down.
        let is_at_top = way.first.directory == Inode::ROOT;
        if home == txn.here() || is_at_top || txn.is_stalled(home) || self.names.loans().contains(&way.first)
        {
            return Err(way);
        }
        let first_misses = self.missed.count(way.first.hash());
        let way_misses = (way.names.len() > way.first.name.len())
            .then(|| self.missed.count(xxh3_64_with_seed(way.names.as_bytes(), way.first.directory.0)));
        let loans_wanted = match way_misses {
            Some(POPULAR) => TRAIL_NAMES as u8,
            Some(..POPULAR) => u8::from(first_misses >= POPULAR),
            None if first_misses < POPULAR => 0,
            _ => return Err(way),
        };
        let trail = Trail {
            serial: self.names.count_walk(),
            start: way.first.directory,
            names: way.names,
            inodes: Default::default(),
            noted: 0,
            file: None,
        };
        txn.send(
            home,
            &FileMessage::Walk(Walk { timestamp, trail, needs: way.needs, loans_wanted, has_chased: false }),
        );
        Ok(())
    }

    pub(super) fn on_walk(&mut self, txn: &mut Txn, mut walk: Walk) {
        let reader = walk.timestamp.parked_on;
        if reader != txn.here() {
            self.readers.note_walk(generation(txn), reader, walk.trail.serial);
        }
        let names = std::mem::take(&mut walk.trail.names);
        let mut rest = path::parts(&names).skip(walk.trail.inodes.len()).peekable();
        let mut turn = Turn::Passes;
        while let (Turn::Passes, Some(name)) = (&turn, rest.next()) {
            let key = Key { directory: walk.trail.end(), name: Name::new(name) };
            turn = self.take_step(txn, &mut walk, key, rest.peek().is_none());
        }
        drop(rest);
        walk.trail.names = names;
        let is_whole = match turn {
            Turn::GoesTo(next) => return txn.send(next, &FileMessage::Walk(walk)),
            Turn::Ends { is_whole } => is_whole,
            Turn::Passes => true,
        };
        txn.send(reader, &FileMessage::Walked { timestamp: walk.timestamp, trail: walk.trail, is_whole });
    }

    fn take_step(&mut self, txn: &mut Txn, walk: &mut Walk, key: Key, is_last: bool) -> Turn {
        let (here, reader, home) = (txn.here(), walk.timestamp.parked_on, self.home(&key));
        let need = if is_last { walk.needs.1 } else { walk.needs.0 };
        let can_pass = |node: &&Node| match is_last {
            // A trail could not tell the reader whose output the file has replaced, or that it is temporary.
            true if node.displaced().or(node.temporary_of()).is_some() => false,
            true => need == Need::Read && !node.is_directory() && node.special().is_none(),
            false => node.is_directory() && !node.is_watched(),
        };
        if walk.trail.inodes.len() >= TRAIL_NAMES {
            return Turn::Ends { is_whole: false };
        }

        // The walk has come back through its own partition. The plan will find this name at hand, too.
        if here == reader
            && let Some(row) = self.at_hand(here, &key, Need::Read)
        {
            return row
                .node
                .filter(can_pass)
                .map_or(Turn::Ends { is_whole: is_last }, |node| walk.pass(node, false));
        }
        if home != here {
            // A chased name goes home, just ahead of the walk on the same stream.
            let held = self.names.loans().get(&key).and_then(Loan::held);
            if walk.has_chased && held.is_some_and(|held| held.exclusive) && self.demand(&key).is_none() {
                self.give_back(txn, &key);
            }
            return if txn.is_stalled(home) { Turn::Ends { is_whole: false } } else { Turn::GoesTo(home) };
        }

        if walk.trail.inodes.len() < walk.loans_wanted.into() && need != Need::Write {
            self.offer(txn, key.clone(), &[reader]);
        }
        let lent = self.lent.get(&key);
        // A name that others have asked for is being recalled already. A chase would only wait, unseen, behind that.
        let unasked_for = lent.filter(|lent| lent.exclusive && lent.requests.is_empty());
        if let Some(&holder) = unasked_for.and_then(|lent| lent.holders.first())
            && !txn.is_stalled(holder)
            && !std::mem::replace(&mut walk.has_chased, true)
        {
            return Turn::GoesTo(holder);
        }
        if here == reader {
            return Turn::Ends { is_whole: false };
        }

        // A name that a writer waits for takes no new readers, or the writer could starve.
        let is_awaited = lent.is_some_and(|lent| !lent.requests.is_empty())
            || self.demand(&key).is_some_and(|demand| demand.need == Need::Write);
        let is_holder = lent.is_some_and(|lent| lent.holders.contains(&reader));
        if let Some(node) = self.names.entries().get(&key).filter(can_pass).filter(|_| !is_awaited) {
            if !is_holder {
                self.readers.add(generation(txn), node.inode, reader);
            }
            return walk.pass(node, !is_holder);
        }
        // The reader's own request may be for an older transaction, and must not be replaced.
        if lent.is_none_or(|lent| lent.requests.iter().all(|&(asker, _)| asker != reader)) {
            self.on_borrow(txn, reader, key.clone(), Demand { timestamp: walk.timestamp, need });
        }
        let is_lent = self.lent.get(&key).is_some_and(|lent| lent.holders.contains(&reader));
        Turn::Ends { is_whole: is_last && is_lent }
    }

    /// The answer is late if its transaction has stopped waiting.
    pub(super) fn on_walked(&mut self, txn: &Txn, timestamp: TxnTimestamp, trail: Trail, is_whole: bool) {
        let Some(parked) = self.parked.get_mut(&timestamp).filter(|parked| parked.looking > 0) else {
            return;
        };
        parked.purpose.note_progress(&mut self.long_walkers, txn.ticks());
        parked.has_gaps |= !is_whole || self.names.has_expired(trail.serial);
        parked.trails.reserve_exact(parked.looking as usize);
        parked.trails.push(trail);
        parked.looking -= 1;
        if parked.looking == 0 {
            self.answered.push(timestamp);
        }
    }

    /// Stops waiting for all walks. A repair has dropped them.
    pub(crate) fn give_up_walks(&mut self) {
        let walking = self.parked.iter().filter(|(_, parked)| parked.looking > 0);
        for timestamp in Vec::from_iter(walking.map(|row| row.0)) {
            self.parked.get_mut(&timestamp).into_iter().for_each(|parked| parked.looking = 0);
            self.answered.push(timestamp);
        }
    }
}

impl Walk {
    fn pass(&mut self, node: &Node, is_noted: bool) -> Turn {
        self.trail.noted |= u64::from(is_noted) << self.trail.inodes.len();
        self.trail.inodes.push(node.inode);
        self.trail.file = node.content.clone().map(|content| (content, node.created_at));
        self.has_chased = false;
        Turn::Passes
    }
}
