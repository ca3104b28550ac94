use parking_lot::{FairMutex, FairMutexGuard};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};
fn knob(name: &str, default: usize) -> usize {
    std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(default)
}
pub static LANES: LazyLock<Vec<FairMutex<()>>> = LazyLock::new(|| (0..knob("LANES", 0)).map(|_| FairMutex::new(())).collect());
pub static PIECE: LazyLock<usize> = LazyLock::new(|| knob("PIECE", 4096) << 10);
/// 0: as before; 1: always direct; 2: cached, synced by the piece; 3: as before, cached synced by the piece
pub static MODE: LazyLock<usize> = LazyLock::new(|| knob("MODE", 0));
pub static READS: LazyLock<usize> = LazyLock::new(|| knob("READS", 0));
pub static SYNCS: LazyLock<usize> = LazyLock::new(|| knob("SYNCS", 0));
pub static PREALLOC: LazyLock<usize> = LazyLock::new(|| knob("PREALLOC", 0));
pub static NOFREE: LazyLock<usize> = LazyLock::new(|| knob("NOFREE", 0));
pub static DIRECT: LazyLock<usize> = LazyLock::new(|| knob("DIRECT", 256) << 10);
pub static YIELD: LazyLock<usize> = LazyLock::new(|| knob("YIELD", 0));
pub static WORKING: AtomicUsize = AtomicUsize::new(0);
pub fn turn() -> Option<FairMutexGuard<'static, ()>> {
    static NEXT: AtomicUsize = AtomicUsize::new(0);
    let guard = LANES.get(NEXT.fetch_add(1, Ordering::Relaxed).checked_rem(LANES.len())?).map(|lane| lane.lock());
    let began = std::time::Instant::now();
    while WORKING.load(Ordering::Relaxed) > 0 && (began.elapsed().as_micros() as usize) < *YIELD {
        std::thread::sleep(std::time::Duration::from_micros(50));
    }
    guard
}

pub static READ_LANE: FairMutex<()> = FairMutex::new(());
pub static FOLLOW: LazyLock<usize> = LazyLock::new(|| knob("FOLLOW", 0));
static FOLLOWED: AtomicUsize = AtomicUsize::new(256 << 10);
/// The piece shrinks while work logs sync slower than `FOLLOW` microseconds, and grows while they are faster.
pub fn work_synced(took: std::time::Duration) {
    let now = FOLLOWED.load(Ordering::Relaxed);
    let next = if took.as_micros() as usize > *FOLLOW { now - now / 64 } else { now + now / 64 };
    FOLLOWED.store(next.clamp(64 << 10, 4 << 20), Ordering::Relaxed);
}
pub fn piece() -> usize {
    if *FOLLOW > 0 { FOLLOWED.load(Ordering::Relaxed) / 4096 * 4096 } else { *PIECE }
}
#[allow(unsafe_code)]
pub fn write_out(file: &std::fs::File, at: u64, len: usize) {
    unsafe extern "C" { fn sync_file_range(fd: i32, at: i64, len: i64, flags: u32) -> i32; }
    unsafe { sync_file_range(std::os::fd::AsRawFd::as_raw_fd(file), at as i64, len as i64, 7) };
}
