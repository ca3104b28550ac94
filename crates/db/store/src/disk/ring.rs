//! Several writes to one file, with one wait for them all.
//!
//! The pieces of a stripe have holes between them, so each is a write of its own. One after another, each costs a trip to
//! the disk and a wake-up. So they go through io_uring, if the system allows that and is Linux 6.1 or later.

use io_uring::{IoUring, opcode, types};
use rustix::fs::FallocateFlags;
use rustix::io::Errno;
use std::cell::RefCell;
use std::fs::File;
use std::io::{self, ErrorKind, IoSlice};
use std::os::fd::AsRawFd;
use std::time::Duration;

/// The writes that are under way at once.
const DEPTH: usize = 64;
const SHORTAGE_PAUSE: Duration = Duration::from_millis(1);

pub struct Write<'a> {
    pub offset: u64,
    pub slices: Vec<IoSlice<'a>>,
}

thread_local!(static RING: RefCell<Option<IoUring>> = RefCell::new(
    new_ring().inspect_err(|error| tracing::debug!("writing without io_uring: {error}")).ok()
));

fn new_ring() -> io::Result<IoUring> {
    // With these flags, the thread is woken only by the last of its writes.
    let ring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(DEPTH as u32)?;
    // Some file systems have the kernel start a thread for each write.
    ring.submitter().register_iowq_max_workers(&mut [1, 1])?;
    Ok(ring)
}

pub fn write_all(file: &File, mut writes: Vec<Write>) -> io::Result<()> {
    if writes.len() > 1 {
        RING.with_borrow_mut(|ring| write_together(ring, file, &mut writes))?;
    }
    // This does whatever the ring has left.
    for write in &mut writes {
        while !write.slices.is_empty() {
            match rustix::io::retry_on_intr(|| rustix::io::pwritev(file, &write.slices, write.offset))? {
                0 => return Err(ErrorKind::WriteZero.into()),
                written => write.advance(written),
            }
        }
    }
    Ok(())
}

impl Write<'_> {
    fn len(&self) -> u64 {
        self.slices.iter().map(|slice| slice.len() as u64).sum()
    }

    fn advance(&mut self, written: usize) {
        let mut left = &mut self.slices[..];
        IoSlice::advance_slices(&mut left, written);
        let left = left.len();
        self.slices.drain(..self.slices.len() - left);
        self.offset += written as u64;
    }
}

fn write_together(slot: &mut Option<IoUring>, file: &File, writes: &mut [Write]) -> io::Result<()> {
    for writes in writes.chunks_mut(DEPTH) {
        // A write that needs room would be handed to another thread, and could not be merged with its neighbours on the
        // disk. Such room reads as zeros. If there is none, the write says so.
        for write in writes.iter().filter(|_| slot.is_some()) {
            let _ = rustix::fs::fallocate(file, FallocateFlags::empty(), write.offset, write.len());
        }
        for (index, outcome) in run(slot, file, writes) {
            match usize::try_from(outcome).map_err(|_| Errno::from_raw_os_error(-outcome)) {
                Ok(written) => writes[index].advance(written),
                // These are the ring's own troubles.
                Err(Errno::AGAIN | Errno::INTR | Errno::CANCELED | Errno::OPNOTSUPP | Errno::NOMEM) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }
    Ok(())
}

/// Returns the outcomes by the writes' indexes, once none is under way. A ring that fails is given up.
fn run(slot: &mut Option<IoUring>, file: &File, writes: &[Write]) -> Vec<(usize, i32)> {
    let Some(mut ring) = slot.take() else { return Vec::new() };
    let mut outcomes = Vec::with_capacity(writes.len());
    for (index, Write { offset, slices }) in writes.iter().enumerate() {
        let write =
            opcode::Writev::new(types::Fd(file.as_raw_fd()), slices.as_ptr().cast(), slices.len() as u32);
        // SAFETY: an `IoSlice` is an `iovec`. The file, the slices and their bytes are borrowed until this function returns.
        // By then each write that the system has taken has ended, and any other has been dropped with the ring.
        #[allow(unsafe_code)]
        let _ = unsafe { ring.submission().push(&write.offset(*offset).build().user_data(index as u64)) };
    }
    let queued = ring.submission().len();
    while outcomes.len() < queued {
        let waited = ring.submit_and_wait(queued - outcomes.len());
        outcomes.extend(ring.completion().map(|ended| (ended.user_data() as usize, ended.result())));
        if waited.is_err_and(|error| error.kind() != ErrorKind::Interrupted) {
            if outcomes.len() + ring.submission().len() == queued {
                return outcomes;
            }
            std::thread::sleep(SHORTAGE_PAUSE);
        }
    }
    *slot = Some(ring);
    outcomes
}
