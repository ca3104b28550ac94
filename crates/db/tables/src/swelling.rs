//! A bound on the memory that one piece of work takes by unpacking pages.
//!
//! To reach one row, its whole page must be unpacked. So work that is scattered over packed tables can make them three
//! times as large before anybody else has a chance to notice.
//!
//! But tables that have just come from a checkpoint or a delta are all packed. If each piece of work then went beyond the
//! bound, it would pack the very pages that the next one needs, for good. So the bound is as high as the memory allows.
//! It is also several times the heaviest page that the work has met, or each step would unpack and pack that page again.

use crate::unpacking::{HEAVIEST_PAGE, UNPACKED_BYTES};
use crate::{Persist, Sparing, Sweep};

/// How many bytes one piece of work may unpack, and leave unpacked, however little memory there is.
pub const SWELLING_BYTES: usize = 4 << 20;

/// It may also leave so many times its heaviest page.
const HEAVIEST_PAGES: usize = 4;

/// Makes a piece of work pack as much as it unpacks. The work must stay on one thread.
#[derive(Clone, Debug, Default)]
pub struct Swelling {
    /// What the thread had unpacked when the work began, or when it last packed.
    unpacked_before: usize,
    allowed_bytes: usize,
    sweep: Sweep,
}

impl Swelling {
    /// Lets each piece of work leave this much unpacked, if that is more than [`SWELLING_BYTES`].
    pub fn allow(&mut self, bytes: usize) {
        self.allowed_bytes = bytes;
    }

    /// See [`Sweep::spare`].
    pub fn spare(&mut self, sparing: Sparing) {
        self.sweep.spare(sparing);
    }

    pub fn begin(&mut self) {
        self.unpacked_before = UNPACKED_BYTES.get();
        HEAVIEST_PAGE.set(0);
    }

    #[inline]
    pub fn is_excessive(&self) -> bool {
        self.bytes() > SWELLING_BYTES.max(self.allowed_bytes)
            && self.bytes() > HEAVIEST_PAGES * HEAVIEST_PAGE.get()
    }

    /// Packs as much as has been unpacked, though not always the same pages.
    pub fn undo(&mut self, tables: &mut impl Persist) {
        self.undo_with(|sweep| tables.pack(sweep));
    }

    /// An [undo](Self::undo) over several groups, which `pack` must [pack](Persist::pack) in the same order each time.
    pub fn undo_with(&mut self, mut pack: impl FnMut(&mut Sweep)) {
        let bytes = self.bytes();
        if self.sweep.step_with(bytes, &mut pack) {
            self.sweep.restart();
            self.sweep.step_with(bytes, pack);
        }
        self.begin();
    }

    #[inline]
    fn bytes(&self) -> usize {
        UNPACKED_BYTES.get().wrapping_sub(self.unpacked_before)
    }
}
