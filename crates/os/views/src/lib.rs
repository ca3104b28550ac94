//! The operating system's views: its stored tables, as an operator wants to see them in SQL.
//!
//! To add one, [declare](tablestack_sql::view!) it in its service's module, and list it here with its questions.
//!
//! The modules, from the bottom up: `services` opens a snapshot, `arriving` finds the tasks that are in transit, and then
//! `jobs`, `scheduler`, `mail`, `files` and `cluster` have the views of one service each. `past` and `teams` read across them.

mod arriving;
mod cluster;
mod files;
mod jobs;
mod mail;
mod past;
mod scheduler;
mod services;
mod teams;

use files::{contents, locks, namespace, parked};
use past::{critical_path, history, job_times, lineage, steps, stragglers, walks};
use scheduler::{activity, attempts, dependencies, drain, ids, logs, tasks, workers, workforce};
use tablestack_kernel::OS;
use tablestack_sql::Catalog;
use tablestack_sql::view::transit::Sent;

/// The operating system's stored tables and views.
pub fn catalog() -> Catalog {
    Catalog::new(&OS)
        .view(&jobs::JOBS)
        .question::<jobs::JobsNamed>()
        .question::<jobs::ProgressOf>()
        .view(&teams::TEAMS)
        .question::<teams::AllTeams>()
        .question::<teams::SlotsOfTeams>()
        .view(&tasks::TASKS)
        .question::<tasks::HasRun>()
        .question::<workforce::DependsOnWorkers>()
        .question::<workforce::Sightings>()
        .question::<workforce::DemandingTasks>()
        .question::<Sent<arriving::AdditionsTo>>()
        .question::<arriving::WouldBeNew>()
        .question::<ids::FindTask>()
        .question::<ids::IdsOf>()
        .view(&attempts::ATTEMPTS)
        .view(&workforce::MISFITS)
        .view(&logs::LOGS)
        .view(&dependencies::DEPENDENCIES)
        .question::<dependencies::ForeignDependants>()
        .view(&workers::LEASES)
        .view(&workers::RESERVATIONS)
        .view(&workers::WORKERS)
        .question::<workers::WorkerRows>()
        .procedure(drain::DRAIN_WORKER)
        .view(&activity::ACTIVITY)
        .view(&mail::MESSAGES)
        .view(&mail::MAILBOXES)
        .question::<Sent<mail::AllMail>>()
        .view(&contents::DIRECTORIES)
        .view(&contents::FILES)
        .view(&contents::BLOCKS)
        .question::<contents::ForeignWriters>()
        .question::<contents::Uploads>()
        .question::<contents::LostBlobs>()
        .question::<namespace::Entry>()
        .question::<namespace::Borrowed>()
        .question::<namespace::BytesOf>()
        .question::<namespace::Subdirectories>()
        .question::<Sent<namespace::NodesOf>>()
        .view(&lineage::LINEAGE)
        .question::<lineage::RecordedJobs>()
        .question::<lineage::NamesOf>()
        .view(&walks::ANCESTORS)
        .view(&walks::DESCENDANTS)
        .question::<steps::Touching>()
        .question::<steps::Lives>()
        .question::<steps::Aliases>()
        .question::<steps::HasUrlsBelow>()
        .question::<steps::VersionsAt>()
        .view(&critical_path::CRITICAL_PATH)
        .question::<critical_path::LastTask>()
        .question::<critical_path::EndsUpTo>()
        .question::<critical_path::Timings>()
        .view(&job_times::JOB_TIMES)
        .question::<job_times::TimeSpent>()
        .view(&stragglers::STRAGGLERS)
        .question::<stragglers::StepTimes>()
        .question::<stragglers::Beyond>()
        .view(&history::HISTORY)
        .view(&history::NODE_HISTORY)
        .question::<history::TeamMinutes>()
        .question::<history::NodeSpans>()
        .view(&parked::PARKED)
        .view(&locks::LOCKS)
        .view(&cluster::NODES)
        .view(&cluster::PARTITION_LOAD)
}
