//! The `tablestack` binary.

use nix::sys::socket::{AddressFamily, SockFlag, SockType, socket};
use std::os::fd::AsRawFd;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs before Rust's runtime, which would turn a closed standard stream into an empty input, or an output that takes all.
// SAFETY: the function makes only system calls, and needs nothing that the runtime sets up.
#[allow(unsafe_code)]
#[unsafe(link_section = ".init_array")]
#[used]
static BEFORE_MAIN: extern "C" fn() = keep_closed_streams_unusable;

/// Fills the place of a closed standard input or output with a socket that is not connected. That can be neither read
/// nor written, nor opened anew as `/dev/stdin`.
extern "C" fn keep_closed_streams_unusable() {
    // A new descriptor gets the lowest number that is free.
    while let Ok(unusable) = socket(AddressFamily::Unix, SockType::SeqPacket, SockFlag::empty(), None)
        && unusable.as_raw_fd() <= 1
    {
        std::mem::forget(unusable);
    }
}

fn main() -> std::process::ExitCode {
    tablestack::main()
}
