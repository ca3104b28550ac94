//! The scheduler's tables, and the changes that each can make by itself. Nothing here sends or logs anything.
//!
//! From the bottom up:
//!
//! - `bag` and `failures` lie in a `task`'s row, and `task_rows` holds those.
//! - With `attempts`, `queue`, `levels`, `kinds`, `descent`, `sections`, `followers`, `roster` and `growth`, they make a job's `part`. `ready`, `mailbags`, `dependants` and `lookups` read across a
//!   part's tables, and an `empty_part` stands in for a part without rows.
//! - `weight`, `session`, `staged`, `waits`, `worker_rows` and `health` are about workers and their attempts.
//! - `sharing` has the jobs' standings, `queues` orders their ready tasks, `claims` keep slots for tasks, `referrals` and `balancer` find workers, and `activity` counts.
//! - `scheduler` gathers them all.

mod activity;
mod attempts;
mod bag;
mod balancer;
mod claims;
mod dependants;
mod descent;
mod empty_part;
mod failures;
mod file_turns;
mod followers;
mod growth;
mod health;
mod kinds;
mod lapse;
mod levels;
mod lookups;
mod mailbags;
mod part;
mod past;
mod queue;
mod queues;
mod ready;
mod referrals;
mod relay;
mod roster;
mod scheduler;
mod sections;
mod session;
mod sharing;
mod staged;
mod task;
mod task_rows;
mod temporaries;
mod waits;
mod weight;
mod worker_rows;

pub use activity::{Activity, Second};
pub use attempts::{AttemptOutcome, AttemptRow};
pub use bag::Bag;
pub(crate) use bag::EncodedMessage;
pub use balancer::Want;
pub(crate) use balancer::{Balancer, Request, WANT_TICKS};
pub use claims::Claims;
pub(crate) use claims::Hold;
pub use empty_part::EmptyPart;
pub(crate) use failures::Failure;
pub use failures::Failures;
pub use file_turns::FileTurns;
pub(crate) use file_turns::{Contender, Turn};
pub(crate) use followers::IN_ROW;
pub use growth::Growth;
pub(crate) use growth::Kept;
pub(crate) use health::Standing;
pub use health::{Health, Verdict};
pub(crate) use kinds::PANE;
pub(crate) use part::OtherLog;
pub use part::Part;
pub use past::{MINUTE, Past, Use};
pub(crate) use queue::{Class, Footprint, QueueKey};
pub use queues::Queues;
pub(crate) use queues::{QueueRow, Share};
pub use referrals::{Evidence, Question, Referrals, SearchId};
pub(crate) use referrals::{Inquiry, Need};
pub(crate) use relay::Relay;
pub use roster::Roster;
pub(crate) use scheduler::PartMut;
pub use scheduler::{Scheduler, Until};
pub use sections::Sections;
pub(crate) use session::Stopped;
pub use session::{Finished, Lease, Session};
pub(crate) use sharing::{JobStanding, Stall};
pub use staged::Staged;
pub use task::{Fate, History, Pending, Task};
pub use task_rows::TaskRows;
pub(crate) use temporaries::{ANYTHING, Read};
pub use temporaries::{Temporaries, Ticket};
pub use waits::{Lack, Missing};
pub(crate) use waits::{Probe, Wait, Waits};
pub use weight::Weight;
pub use worker_rows::{Presence, WorkerRow};
