//! A *detour* is a hedge of a fetch that moves, but slowly. It helps if one store's link is thin, and harms if the client's
//! own is. Only trying tells which, so they go one at a time, and ever more seldom unless they are quick.

use std::time::Duration;
use tokio::time::Instant;

const FIRST_PAUSE: Duration = Duration::from_secs(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

/// When the latest detour began, and the pause after it.
#[derive(Default)]
pub(crate) struct Detours(Option<(Instant, Duration)>);

impl Detours {
    /// Returns whether one may begin now.
    pub fn begin(&mut self) -> bool {
        let pause = match self.0 {
            Some((began, pause)) if began.elapsed() < pause => return false,
            Some((_, pause)) => LONGEST_PAUSE.min(2 * pause),
            None => FIRST_PAUSE,
        };
        self.0 = Some((Instant::now(), pause));
        true
    }

    pub fn note_quick(&mut self) {
        self.0 = None;
    }
}
