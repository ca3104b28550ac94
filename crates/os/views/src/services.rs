//! The services' tables in a partition's snapshot.

use tablestack_engine::Database;
use tablestack_files::Files;
use tablestack_jobs::Jobs;
use tablestack_kernel::Os;
use tablestack_mail::Mail;
use tablestack_scheduler::Scheduler;

pub trait Services {
    fn os(&self) -> &Os;

    fn files(&self) -> &Files {
        &self.os().files
    }

    fn mail(&self) -> &Mail {
        &self.os().mail
    }

    fn jobs(&self) -> &Jobs {
        &self.os().jobs
    }

    fn scheduler(&self) -> &Scheduler {
        &self.os().scheduler
    }
}

impl Services for Database {
    fn os(&self) -> &Os {
        self.tables()
    }
}
