//! Every timing and bound that is a store's own business.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Config {
    /// How often timers are looked at. All times below are rounded up to it.
    pub beat: Duration,
    /// How often a leader tells its followers that it lives.
    pub heartbeat: Duration,
    /// How long the first in line waits for a silent leader before it stands for election.
    pub election: Duration,
    /// How much longer each one further down the line waits.
    pub stagger: Duration,
    /// How long the preferred replica must keep up before it is handed the leadership.
    pub hand_back: Duration,
    /// A leader is slow if a commit would take it three times as long as a follower, and this much more.
    pub slow_margin: Duration,
    /// How long a leader may be slow before it hands over. One that is very slow has less time.
    pub slow_patience: Duration,

    /// How often each store tells the map partition that it lives.
    pub roll_call: Duration,
    /// A store that has been silent this long is given no new replica.
    pub silent_after: Duration,
    /// A store that has been silent this long has its replicas rebuilt elsewhere.
    pub dead_after: Duration,

    /// Entries that a leader has logged and not yet applied. While there are this many, calls gather.
    pub entries_in_flight: u64,
    /// An entry takes no more calls once it is this large.
    pub entry_bytes: usize,
    /// An entry takes no more `Growth` calls once they come to this much.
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
    /// How much of its log a partition applies in one poll.
    pub apply_bytes: usize,

    /// How often a busy leader sends its followers a [patch](crate::patch). Whoever takes over has at
    /// most twice this much of the log to run.
    pub patch_interval: Duration,
    /// A partition is busy if its calls come to more than this in that time.
    pub patch_from_bytes: u64,

    /// Reads that may wait at one partition.
    pub waiting_reads: usize,
    /// The longest that a read waits, whatever it asks for.
    pub longest_wait: Duration,

    /// Parcels sent on one stream and not yet acknowledged.
    pub stream_window_bytes: usize,
    /// How long parcels may go unacknowledged before they are sent again.
    pub resend: Duration,

    /// The size at which a tape starts its next segment.
    pub segment_bytes: u32,
    /// Recent attachments that a leader keeps, to send with the leases that read them.
    pub recent_bytes: usize,
    /// How long it keeps them.
    pub recent_life: Duration,

    /// A checkpoint is due after about this much log.
    pub checkpoint_bytes: u64,
    /// A sixteenth of that is enough once the log spans about this long, since a start must run it all.
    pub checkpoint_busy: Duration,
    /// A checkpoint is due after about this long, however little was logged.
    pub checkpoint_interval: Duration,
    /// A checkpoint is due when a partition that had work has been quiet this long.
    pub checkpoint_idle: Duration,
    /// How long the log that a checkpoint covers is kept for a replica that is down.
    pub keep_log: Duration,
    /// How much log is kept, beyond a checkpoint's needs, for a follower that is catching up.
    pub kept_log_bytes: u64,

    /// How long a frozen image lasts after it was last asked for.
    pub image_life: Duration,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            beat: Duration::from_millis(50),
            heartbeat: Duration::from_millis(100),
            election: Duration::from_millis(1_000),
            stagger: Duration::from_millis(150),
            hand_back: Duration::from_secs(5),
            slow_margin: Duration::from_millis(15),
            slow_patience: Duration::from_millis(1_500),
            roll_call: Duration::from_millis(500),
            silent_after: Duration::from_secs(3),
            dead_after: Duration::from_secs(300),
            entries_in_flight: 2,
            entry_bytes: 4 << 20,
            entry_growth_bytes: 256 << 10,
            queue_bytes: 16 << 20,
            append_bytes: 512 << 10,
            follower_window_bytes: 16 << 20,
            catch_up_rate: 200 << 20,
            tail_bytes: 16 << 20,
            apply_bytes: 1 << 20,
            patch_interval: Duration::from_secs(2),
            patch_from_bytes: 512 << 10,
            waiting_reads: 16_384,
            longest_wait: Duration::from_secs(30),
            stream_window_bytes: 1 << 20,
            resend: Duration::from_millis(400),
            segment_bytes: 64 << 20,
            recent_bytes: 32 << 20,
            recent_life: Duration::from_secs(10),
            checkpoint_bytes: 128 << 20,
            checkpoint_busy: Duration::from_secs(20),
            checkpoint_interval: Duration::from_secs(300),
            checkpoint_idle: Duration::from_secs(5),
            keep_log: Duration::from_secs(30),
            kept_log_bytes: 1 << 30,
            image_life: Duration::from_secs(3),
        }
    }
}
