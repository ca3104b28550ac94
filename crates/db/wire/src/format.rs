//! Versions of the format, by which newer code reads older data.
//!
//! The encoding has no names or tags, so a value can be read only by somebody who knows which fields its writer had.
//! One number says that for all types at once. It is stored with each container (a page, an entry of the log, a batch
//! of partition messages, a small file), so a row spends no byte on it. A field says [`Since`] when it exists. Kafka's
//! protocol works in this way.
//!
//! Serde passes no context to a field, so the format is [in force](Format::in_force) on a thread.
//!
//! ```
//! use serde::{Deserialize, Serialize};
//! use tablestack_wire::{Format, Since, codec};
//!
//! #[derive(Debug, PartialEq, Serialize, Deserialize)]
//! struct Account {
//!     balance: u8,
//!     #[serde(with = "Since::<12>")]
//!     overdraft: u8,
//! }
//!
//! let old = Format(11).during(|| codec::encode(&Account { balance: 5, overdraft: 9 }));
//! assert_eq!(old[..], [5]);
//! assert_eq!(Format(11).during(|| codec::decode(&old)), Ok(Account { balance: 5, overdraft: 0 }));
//! ```

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::cell::Cell;
use std::fmt;
use std::sync::atomic::{AtomicU8, Ordering};

/// The newest version that this build stores or sends. It does so once its cluster has [agreed](Format::agreed) to.
pub const FORMAT_VERSION: u8 = 15;
/// The oldest version whose folders this build opens. Some values in such a folder can be older: see `docs/formats.md`.
pub const OLDEST_FORMAT: u8 = 11;

static AGREED: AtomicU8 = AtomicU8::new(Format::FIRST_ROLLING.0);

thread_local! {
    static IN_FORCE: Cell<Option<Format>> = const { Cell::new(None) };
    /// Stands in for [`AGREED`] while this thread acts [as another process](Format::as_process).
    static AGREED_HERE: Cell<Option<Format>> = const { Cell::new(None) };
    /// Is set whenever something is encoded that [`Format::FIRST_ROLLING`] lacks.
    pub(crate) static HAS_NEWER_FIELD: Cell<bool> = const { Cell::new(false) };
}

/// A version of the format. Its default is the one in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(pub u8);

/// Data that this build must not touch. It completes a sentence that begins with the data's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OtherFormat {
    #[error(
        "is in format {0}, and this release reads formats up to {FORMAT_VERSION}: it is too new; \
         run the release that wrote it, or a later one"
    )]
    TooNew(Format),
    #[error(
        "is in format {0}, and this release reads formats from {OLDEST_FORMAT} on: it is too old; \
         open it once with the build of commit 4637c3a, and let all the stores run for ten minutes, \
         so that they write their checkpoints in format {OLDEST_FORMAT}"
    )]
    TooOld(Format),
    #[error(
        "is in format {0}, and this release reads formats from {OLDEST_FORMAT} on: it is too old for any upgrade; \
         copy its files and mail to a new cluster, as CHANGELOG.md shows"
    )]
    BeyondUpgrade(Format),
}

impl Format {
    pub const CURRENT: Format = Format(FORMAT_VERSION);
    pub const OLDEST: Format = Format(OLDEST_FORMAT);
    /// From this format on, a release also speaks the earlier ones, so an upgrade needs no outage.
    pub const FIRST_ROLLING: Format = Format(12);
    /// The fields that the oldest format and the current one have in common. Frozen tables write their rows in this
    /// format, without what is [`dropped`], and the live tables read them, without what is new. No file has this format.
    pub const HANDOVER: Format = Format(0);

    /// The newest format that this process knows its cluster to have been [raised](crate::cluster::RaiseFormat) to.
    #[inline]
    pub fn agreed() -> Format {
        AGREED_HERE.get().unwrap_or_else(|| Format(AGREED.load(Ordering::Acquire)))
    }

    /// Notes that the cluster has reached this format.
    #[inline]
    pub fn agree(self) {
        if Format::agreed() < self && self <= Format::CURRENT {
            match AGREED_HERE.get() {
                Some(_) => AGREED_HERE.set(Some(self)),
                None => _ = AGREED.fetch_max(self.0, Ordering::AcqRel),
            }
        }
    }

    /// Does `work` as a process that has agreed to this format, and returns the one that it has agreed to afterwards.
    /// So one thread can simulate processes that hear of a raise at different times.
    pub fn as_process(self, work: impl FnOnce()) -> Format {
        let _restore = Restore(AGREED_HERE.replace(Some(self)), |old| AGREED_HERE.set(old));
        work();
        Format::agreed()
    }

    /// The format in which this thread encodes and decodes. It is the agreed one, except [`during`](Self::during)
    /// some work.
    #[inline]
    pub fn in_force() -> Format {
        Format::imposed().unwrap_or_else(Format::agreed)
    }

    /// The format of the innermost [`during`](Self::during).
    #[inline]
    pub(crate) fn imposed() -> Option<Format> {
        IN_FORCE.get()
    }

    /// Puts this format in force until `work` returns or panics.
    #[inline]
    pub fn during<T>(self, work: impl FnOnce() -> T) -> T {
        let _restore = Restore(IN_FORCE.replace(Some(self)), |old| IN_FORCE.set(old));
        work()
    }

    /// Refuses a format that this build does not read.
    pub fn check(self) -> Result<(), OtherFormat> {
        match self {
            _ if self > Format::CURRENT => Err(OtherFormat::TooNew(self)),
            Format(..8) => Err(OtherFormat::BeyondUpgrade(self)),
            _ if self < Format::OLDEST => Err(OtherFormat::TooOld(self)),
            _ => Ok(()),
        }
    }

    /// Whether this format has what was added in version `VERSION`. A version beyond the current one does not compile.
    #[inline]
    pub fn has<const VERSION: u8>(self) -> bool {
        const { assert!(VERSION <= FORMAT_VERSION, "raise FORMAT_VERSION first") };
        self.0 >= VERSION || VERSION <= OLDEST_FORMAT && self == Format::HANDOVER
    }
}

impl Default for Format {
    fn default() -> Format {
        Format::in_force()
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

struct Restore<F: Fn(Option<Format>)>(Option<Format>, F);

impl<F: Fn(Option<Format>)> Drop for Restore<F> {
    #[inline]
    fn drop(&mut self) {
        (self.1)(self.0);
    }
}

/// Declares a field that was added in a version: `#[serde(with = "Since::<12>")]`. In an older format the field takes no
/// bytes, and is read as its default. SQL and JSON always show it.
pub struct Since<const VERSION: u8>;

impl<const VERSION: u8> Since<VERSION> {
    pub fn serialize<T: Serialize, S: Serializer>(field: &T, to: S) -> Result<S::Ok, S::Error> {
        let exists = to.is_human_readable() || Format::in_force().has::<VERSION>();
        if exists && VERSION > Format::FIRST_ROLLING.0 {
            HAS_NEWER_FIELD.set(true);
        }
        if exists { field.serialize(to) } else { to.serialize_unit() }
    }

    pub fn deserialize<'a, T: Deserialize<'a> + Default, D: Deserializer<'a>>(
        from: D,
    ) -> Result<T, D::Error> {
        let exists = from.is_human_readable() || Format::in_force().has::<VERSION>();
        if exists { T::deserialize(from) } else { Ok(T::default()) }
    }
}

/// Declares a field of a frozen row that the live row no longer has: `#[serde(serialize_with = "dropped")]`.
pub fn dropped<T: Serialize, S: Serializer>(field: &T, to: S) -> Result<S::Ok, S::Error> {
    if Format::in_force() == Format::HANDOVER { to.serialize_unit() } else { field.serialize(to) }
}
