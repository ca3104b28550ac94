//! The timings and bounds that each store may set for itself.

use std::time::Duration;
use tablestack_wire::{Format, limits};

#[derive(Clone, Debug)]
pub struct Config {
    /// How often timers are looked at. All times below are rounded up to it.
    pub beat: Duration,
    /// How often a leader sends its followers a heartbeat.
    pub heartbeat: Duration,
    /// The election timeout: how long the first replica in line waits for a silent leader before it stands.
    pub election: Duration,
    /// How much longer each further replica in line waits.
    pub stagger: Duration,
    /// How long the preferred replica must keep up before the leadership is transferred to it.
    pub hand_back: Duration,
    /// A leader that has not heard its learner for this long lets another voter try.
    pub unheard_learner: Duration,
    /// A leader is slow if a commit would take it three times as long as a follower, and this much more.
    pub slow_margin: Duration,
    /// How long a leader may be slow before it transfers its leadership. One that is very slow has less time.
    pub slow_timeout: Duration,

    /// How often each store tells the map partition that it is alive.
    pub roll_call: Duration,
    /// How often the map is sent to the stores that are silent or removed, in case they have booted again.
    pub absent_call: Duration,
    /// How long a store that starts listens for a newer map, before its replicas may recover on the word of other
    /// recovering replicas.
    pub listen: Duration,
    /// The same, while a store that it has [greeted](crate::greeting) has not answered.
    pub greeting_timeout: Duration,
    /// A store that has been silent this long is given no new replica.
    pub silent_after: Duration,
    /// A voter on a silent store is [excused](tablestack_wire::excuses) once no leader has heard it for this long.
    pub excuse_after: Duration,
    /// A store that has been silent this long has its replicas rebuilt elsewhere.
    pub dead_after: Duration,
    /// A store whose disk has not finished a write for this long answers no roll call, and so counts as silent.
    pub hung_after: Duration,

    /// Entries that a leader has logged and not yet applied. While there are this many, calls gather, until they
    /// fill an entry.
    pub entries_in_flight: u64,
    /// How long a replica thread lets calls [gather](crate::cadence) at most. This time is not rounded.
    pub gather: Duration,
    /// Calls gather while a thread gets so many in a beat that may.
    pub gather_from_calls: u32,
    /// A thread is loaded while those calls come to this size in a beat.
    pub loaded_from_bytes: u32,
    /// An entry takes no more calls once it is this large.
    pub entry_bytes: usize,
    /// An entry is *full* once its vital calls come to this much without their blobs. They then take some milliseconds
    /// to run.
    pub entry_work_bytes: usize,
    /// An entry takes no more `Growth` calls once they come to this much, and likewise lookups.
    pub entry_growth_bytes: usize,
    /// The bound on each of a partition's queues of calls.
    pub queue_bytes: usize,
    /// The size of one message of entries, unless a single entry is larger.
    pub append_bytes: usize,
    /// Entries sent to one follower and not yet acknowledged.
    pub follower_window_bytes: usize,
    /// Bytes a second at which a replica that is new or far behind is sent a checkpoint, or gains on the log.
    pub catch_up_rate: u64,
    /// Applied entries that a partition keeps in memory for its followers.
    pub tail_bytes: usize,
    /// A poll applies no further entry once it has applied this much, on all its partitions together.
    pub apply_bytes: usize,

    /// How often a busy leader sends its followers a [delta](crate::delta). Whoever takes over has at
    /// most twice this much of the log to run.
    pub delta_interval: Duration,
    /// A partition is busy if its calls come to more bytes than this in one `delta_interval`.
    pub delta_from_bytes: u64,

    /// How often the replicas compare a sample of their tables, and how large that is.
    pub audit_interval: Duration,
    pub audit_bytes: usize,

    /// Reads that may wait at one partition.
    pub waiting_reads: usize,
    /// The longest that a read waits, whatever it asks for.
    pub longest_wait: Duration,

    /// Batches sent on one stream and not yet acknowledged.
    pub stream_window_bytes: usize,
    /// How long batches may go unacknowledged before they are sent again.
    pub resend: Duration,

    /// The size at which a blob log starts its next segment.
    pub segment_bytes: u32,
    /// Recent blobs that a leader keeps, for services to enclose in their pushes.
    pub recent_bytes: usize,
    /// How long a leader keeps those blobs.
    pub recent_lifetime: Duration,

    /// A checkpoint is due after about this much log.
    pub checkpoint_bytes: u64,
    /// A sixteenth of `checkpoint_bytes` is enough once the log spans about this long, since a start must replay it
    /// all.
    pub checkpoint_busy: Duration,
    /// A checkpoint is due after about this long, however little was logged.
    pub checkpoint_interval: Duration,
    /// A checkpoint is due when a partition that had work has been quiet this long.
    pub checkpoint_idle: Duration,
    /// How long the log that a checkpoint covers is kept for a replica that is down.
    pub keep_log: Duration,
    /// How much log is kept, beyond a checkpoint's needs, for a follower that is catching up.
    pub kept_log_bytes: u64,

    /// The shortest pause between two sweeps that evict rows.
    pub eviction_rest: Duration,

    /// How long a frozen snapshot lasts after it was last asked for.
    pub snapshot_lifetime: Duration,

    /// The format in which a new cluster begins. Only tests choose an earlier one, in order to raise it.
    pub first_format: Format,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            beat: Duration::from_millis(50),
            heartbeat: Duration::from_millis(100),
            election: Duration::from_millis(1_000),
            stagger: Duration::from_millis(150),
            hand_back: Duration::from_secs(5),
            unheard_learner: Duration::from_secs(10),
            slow_margin: Duration::from_millis(15),
            slow_timeout: Duration::from_millis(1_500),
            roll_call: Duration::from_millis(500),
            absent_call: Duration::from_millis(150),
            listen: Duration::from_millis(400),
            greeting_timeout: Duration::from_secs(2),
            silent_after: Duration::from_secs(3),
            excuse_after: Duration::from_secs(10),
            dead_after: Duration::from_secs(300),
            hung_after: Duration::from_secs(15),
            entries_in_flight: 2,
            gather: limits::GATHER,
            gather_from_calls: 4,
            loaded_from_bytes: 160 << 10,
            entry_bytes: 4 << 20,
            entry_work_bytes: 128 << 10,
            entry_growth_bytes: 256 << 10,
            queue_bytes: 16 << 20,
            append_bytes: 512 << 10,
            follower_window_bytes: 16 << 20,
            catch_up_rate: 200 << 20,
            tail_bytes: 16 << 20,
            apply_bytes: 64 << 10,
            delta_interval: Duration::from_secs(2),
            delta_from_bytes: 512 << 10,
            audit_interval: Duration::from_secs(1),
            audit_bytes: 64 << 10,
            waiting_reads: 16_384,
            longest_wait: Duration::from_secs(30),
            stream_window_bytes: 1 << 20,
            resend: Duration::from_millis(400),
            segment_bytes: 64 << 20,
            recent_bytes: 32 << 20,
            recent_lifetime: Duration::from_secs(10),
            checkpoint_bytes: 128 << 20,
            checkpoint_busy: Duration::from_secs(20),
            checkpoint_interval: Duration::from_secs(300),
            checkpoint_idle: Duration::from_secs(5),
            keep_log: Duration::from_secs(30),
            kept_log_bytes: 1 << 30,
            eviction_rest: Duration::from_millis(500),
            snapshot_lifetime: Duration::from_secs(3),
            first_format: Format::CURRENT,
        }
    }
}
