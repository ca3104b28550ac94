//! The operating system: seven services, put together as one application of the database.
//!
//! This is the one place that says what each service can reach. The scheduler gets the [`Namespace`], the [`Post`]
//! and a way to record lineage. The lineage service may read the list of jobs. Every other service gets only its own tables
//! and the transaction.
//!
//! [`Namespace`]: tablestack_files::Namespace
//! [`Post`]: tablestack_mail::Post

mod upgrade;

use std::sync::LazyLock;
use tablestack_cluster::Cluster;
use tablestack_engine::Application;
use tablestack_files::Files;
use tablestack_jobs::Jobs;
use tablestack_lineage::Lineage;
use tablestack_locks::Locks;
use tablestack_mail::Mail;
use tablestack_protocol::jobs::JobRefusal;
use tablestack_protocol::steering::SteeringRefusal;
use tablestack_scheduler::{Context, Scheduler};
use tablestack_tables::Tables;

/// The services' tables on one partition: `database.tables::<Os>()`.
#[derive(Clone, Default, Tables)]
pub struct Os {
    /// Its one table is the map, which the database keeps.
    #[scratch]
    cluster: Cluster,
    #[tables]
    pub files: Files,
    #[tables]
    pub mail: Mail,
    #[tables]
    pub jobs: Jobs,
    #[tables]
    pub scheduler: Scheduler,
    #[tables]
    #[since(12)]
    pub locks: Locks,
    #[tables]
    #[since(14)]
    pub lineage: Lineage,
}

/// The services, from the bottom up.
pub static OS: LazyLock<Application> = LazyLock::new(|| {
    Application::of::<Os>("tablestack")
        .service(|os| &os.cluster, |os, txn| (&mut os.cluster, txn))
        .service(|os| &os.files, |os, txn| (&mut os.files, txn))
        .service(|os| &os.mail, |os, txn| (&mut os.mail, txn))
        .service(|os| &os.jobs, |os, txn| (&mut os.jobs, txn))
        .service(
            |os| &os.scheduler,
            |Os { scheduler, files, mail, lineage, .. }, txn| {
                (
                    scheduler,
                    Context { txn, files: files.into(), mail: (&*mail).into(), lineage: lineage.into() },
                )
            },
        )
        .service(|os| &os.locks, |os, txn| (&mut os.locks, txn))
        .service(
            |os| &os.lineage,
            |Os { lineage, jobs, .. }, txn| (lineage, tablestack_lineage::Context { txn, jobs }),
        )
        .denying(|refusal| {
            matches!(refusal.named(), Some(JobRefusal::NotYours(_)))
                || matches!(refusal.named(), Some(SteeringRefusal::AboveCeiling { .. }))
        })
        .upgrading()
        .build()
});
