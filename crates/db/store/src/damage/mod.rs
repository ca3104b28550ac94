//! Finding and mending bytes that have changed on a running store's disk.
//!
//! Everything on disk has a checksum, and is checked whenever it is read, so damage is never served.
//! What remains is to mend it before the other copies go too.
//!
//! - The blob log has the same bytes at the same addresses on every replica, so an extent is fetched from
//!   another and written in place.
//! - A checkpoint is written again from the tables in memory, and so are the small files. Evicted `pages` come from other replicas.
//! - A log is replaced by a checkpoint. A follower that needed its entries is sent that.
//!
//! Damage is met by a fetch, by a follower's catching up, by the `refill` after a start, or else by the `scrub`.
//! A replica that is dropped keeps its `leftovers` until nobody needs them for that.

mod extents;
mod leftovers;
mod pages;
mod refill;
mod scrub;

pub use extents::{is_live, mend, mend_entry, note_damage};
pub use leftovers::delete_leftovers;
pub use pages::{mend_pages_from_peers, serve_pages};
pub use refill::refill;
pub use scrub::scrub;
