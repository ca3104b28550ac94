//! Signatures, by which a mount learns whether a save that got no answer has taken effect.

use parking_lot::Mutex;
use std::collections::HashSet;
use std::sync::Arc;
use tablestack_protocol::files::Appends;
use tablestack_protocol::limits::MAX_APPENDERS;
use tablestack_protocol::{Inode, Time};

/// The names under which this mount's drafts are signing. A version keeps only each name's latest signature, so two drafts
/// of one file must not share a name while either has a save in doubt. Names are reused, since a version keeps few.
#[derive(Default)]
pub struct Signers(Arc<Mutex<HashSet<(Inode, u64)>>>);

pub struct Signer {
    all: Signers,
    file: Inode,
    pub number: u64,
}

impl Signers {
    pub fn take(&self, file: Inode) -> Signer {
        let (mut taken, mut number) = (self.0.lock(), 0);
        while !taken.insert((file, number)) {
            number += 1;
        }
        Signer { all: Signers(self.0.clone()), file, number }
    }
}

impl Drop for Signer {
    fn drop(&mut self) {
        self.all.0.lock().remove(&(self.file, self.number));
    }
}

/// A signature's upper bits name its [`Signer`], and the others count the mount's saves, in fours.
pub const COUNTER_BITS: u32 = 24;
/// The lowest bit says that the writer held a write lock.
pub const UNDER_LOCK: u64 = 1;
/// The next says that the writer was still filling the file, and had not asked for the save.
pub const HALF_WAY: u64 = 2;

/// The latest signature in this run of the mount that made `signature`.
pub fn latest_like(signature: u64, appends: &Appends) -> Option<u64> {
    appends.signatures.iter().copied().find(|other| other >> COUNTER_BITS == signature >> COUNTER_BITS)
}

/// The empty run after an edit. Its time also names it, so it must differ from that of the run before. It need
/// not be later: a row of format 11 has only the time that a tool has set, which may lie in the future.
pub fn begun(before: &Appends, now: Time) -> Appends {
    Appends::after(Time(now.0 + u64::from(now == before.since)), true)
}

/// The run of appends, with one more.
pub fn extended(appends: &Appends, signature: u64) -> Appends {
    let replaced = latest_like(signature, appends);
    let mut signatures =
        Vec::from_iter(appends.signatures.iter().copied().filter(|it| Some(*it) != replaced));
    signatures.push(signature);
    signatures.drain(..signatures.len().saturating_sub(MAX_APPENDERS));
    Appends { signatures, ..*appends }
}

/// Whether `now`, which lacks this signature, proves that its append, which was to follow `before`, has not taken effect.
pub fn has_missed(signature: u64, before: &Appends, now: &Appends) -> bool {
    let latest = latest_like(signature, now);
    let may_be_forgotten = latest.is_none() && now.signatures.len() == MAX_APPENDERS;
    now.since == before.since && !may_be_forgotten
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_has_the_time_of_its_write_even_after_one_that_is_dated_ahead() {
        let since = |before| begun(&Appends::after(Time(before), false), Time(100)).since;
        assert_eq!([since(1), since(100), since(86_400)], [Time(100), Time(101), Time(100)]);
    }
}
