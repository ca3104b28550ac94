//! The `tablestack` binary.

use rustix::fs::{Mode, OFlags};
use std::os::fd::AsRawFd;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs before Rust's runtime, which would turn a closed standard stream into an empty input, or an output that takes all.
// SAFETY: the function makes only system calls, and needs nothing that the runtime sets up.
#[allow(unsafe_code)]
#[unsafe(link_section = ".init_array")]
#[used]
static BEFORE_MAIN: extern "C" fn() = keep_closed_streams_unusable;

/// Fills the place of a closed standard input or output with a file that is open only for the other direction.
extern "C" fn keep_closed_streams_unusable() {
    for (stream, direction) in [(0, OFlags::WRONLY), (1, OFlags::RDONLY)] {
        // A new descriptor gets the lowest number that is free.
        if let Ok(null) = rustix::fs::open(c"/dev/null", direction, Mode::empty())
            && null.as_raw_fd() == stream
        {
            std::mem::forget(null);
        }
    }
}

fn main() -> std::process::ExitCode {
    tablestack::main()
}
