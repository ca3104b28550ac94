//! Tells the worker what a running program has printed, without ever waiting for the worker.

use super::Line;
use crate::talk::{self, News};
use nix::sys::socket::{MsgFlags, send};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};
use tablestack_protocol::capture::Capture;

/// News goes no more often than this, and a program that ends sooner causes none.
const BETWEEN_NEWS: Duration = Duration::from_millis(50);

pub struct Teller {
    /// The size of each stream at the last news.
    told: [u64; 2],
    told_at: Instant,
    /// The rest of a frame for which the socket had no room.
    unsent: Vec<u8>,
}

impl Teller {
    pub fn new() -> Teller {
        Teller { told: [0; 2], told_at: Instant::now(), unsent: Vec::new() }
    }

    pub fn tell(&mut self, line: &Line, streams: [&Capture; 2]) {
        let sizes = streams.map(Capture::size);
        if sizes != self.told && self.unsent.is_empty() && self.told_at.elapsed() >= BETWEEN_NEWS {
            let news: News = [0, 1].map(|stream| streams[stream].since(self.told[stream]));
            *self = Teller { told: sizes, told_at: Instant::now(), unsent: talk::frame_news(&news) };
        }
        if !self.unsent.is_empty() {
            let sent =
                send(line.0.as_raw_fd(), &self.unsent, MsgFlags::MSG_DONTWAIT | MsgFlags::MSG_NOSIGNAL);
            self.unsent.drain(..sent.unwrap_or(0));
        }
    }

    /// Ends the last frame, so that an answer can follow. This may wait, so the program must have gone.
    pub fn finish(&self, line: &Line) {
        // If the worker has hung up, the answer fails too.
        let _ = (&line.0).write_all(&self.unsent);
    }
}
