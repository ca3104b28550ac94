//! What a worker and a keeper say to each other, over the socket that is the keeper's standard input.
//!
//! Each frame is a length and a value. The keeper answers each request that has an `Answer` here with a
//! `Result` of that type and [`SandboxError`](tablestack_worker::sandbox::SandboxError), before it reads the next.
//! While a program runs, frames of [`News`] may come before the answer. The bytes of files follow their frames as they
//! are, so that neither side copies them.

use crate::Settings;
use crate::cache::Cached;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use tablestack_protocol::capture::Excerpt;
use tablestack_protocol::codec;
use tablestack_protocol::programs::Command;
use tablestack_worker::sandbox::InputPiece;

/// This bit is set in the length of a frame of [`News`].
pub const IS_NEWS: u32 = 1 << 31;

/// What has been printed since the last news, on standard output and standard error.
pub type News = [Vec<Excerpt>; 2];

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Comes first. Answer: why the secrets could not be hidden, if so, and then the keeper ends.
    Begin { settings: Settings, folder: PathBuf, cache: PathBuf },
    /// Makes a fresh folder. Answer: `false` if the secrets or the mounts have changed, or the disk has lost a write, so that another keeper must.
    Open { is_resident: bool },
    /// The piece's `len` bytes follow the frame. If it fails, that is the answer to the next request that has one.
    Append { piece: InputPiece, len: usize },
    /// Adds inputs from the cache to the folder. It comes at most once for a program. Answer: `()`.
    Give(Vec<Cached>),
    /// Answer: [`Ended`](tablestack_worker::sandbox::Ended), and [`Room`](crate::room::Room).
    Run(Command),
    /// Like `Run`, but the program's standard input is the keeper's standard output.
    RunResident(Command),
    /// Answer: `Vec<String>`.
    List { folder: String, is_first: bool },
    /// Answer: `(u64, Option<Bytes>)`, with the bytes if there are at most `room`.
    Size { name: String, room: u64 },
    /// Answer: `()`, and then the bytes.
    Read { name: String, offset: u64, len: usize },
    /// Answer: `()`, which shows that the keeper lives.
    Ping,
    /// Clears the folder away, and keeps no input for the next program. Answer: `()`.
    Clear,
    /// Clears the folder away.
    Close,
}

pub fn frame(value: &impl Serialize) -> Vec<u8> {
    frame_with(0, value)
}

pub fn frame_news(news: &News) -> Vec<u8> {
    frame_with(IS_NEWS, news)
}

fn frame_with(flag: u32, value: &impl Serialize) -> Vec<u8> {
    let mut frame = vec![0; 4];
    codec::encode_into(value, &mut frame);
    let len = frame.len() as u32 - 4;
    frame[..4].copy_from_slice(&(flag | len).to_be_bytes());
    frame
}
