//! Whose output a URL is. `journal/claims-on-urls.md` has the design.
//!
//! Each object has one [copy](crate::outside::Url::copy), which only a later job can replace. The copy remembers the jobs
//! that have made or reused it, and those whose bytes it has replaced. A folder belongs to all the jobs that have had it
//! as an output, and holds the copies of all of them.

use crate::JobId;
use crate::files::Node;
pub use crate::seals::Claims;

/// How many jobs a file's copy remembers.
const FILE_CLAIMS: usize = 32;
const FOLDER_CLAIMS: usize = 256;

/// What a copy is to a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// The job has made or reused these bytes, or this folder.
    Own,
    /// It has taken the place of the job's output.
    Lost,
    /// So many later jobs have written here that it may be either.
    Unknown,
    Foreign,
}

impl Claims {
    /// A copy from before format 15 knows only its writer, and the last job that has reused it.
    pub fn of(node: &Node) -> Claims {
        let Some(sealed) = node.sealed() else { return Claims::default() };
        sealed.claims.as_deref().cloned().unwrap_or_else(|| {
            let mut claims = Claims::default();
            sealed.writer.iter().map(|it| it.0).chain([sealed.job]).for_each(|job| claims.add(job, node));
            claims
        })
    }

    pub fn add(&mut self, job: JobId, node: &Node) {
        match self.jobs.binary_search_by_key(&job, |it| it.0) {
            Ok(at) => self.jobs[at].1 = false,
            Err(at) => self.jobs.insert(at, (job, false)),
        }
        if self.jobs.len() > if node.is_directory() { FOLDER_CLAIMS } else { FILE_CLAIMS } {
            self.forgotten = self.forgotten.max(Some(self.jobs.remove(0).0));
        }
    }

    pub fn lose_all(&mut self) {
        self.jobs.iter_mut().for_each(|(_, is_lost)| *is_lost = true);
    }
}

impl Node {
    /// What this copy is to `job`. If it is `Lost`, so is all that the job had below it.
    pub fn standing(&self, job: JobId) -> Standing {
        let claims = Claims::of(self);
        // The release of format 14 noted only the first job whose copy it had deleted before its export.
        let was_rival = self.first_displaced().is_some_and(|first| first <= job)
            && self.writer().is_some_and(|(writer, _)| job < writer);
        match claims.jobs.iter().find(|it| it.0 == job) {
            Some((_, false)) => Standing::Own,
            Some((_, true)) => Standing::Lost,
            None if self.has_overtaken(job) || was_rival => Standing::Lost,
            None if claims.forgotten >= Some(job) => Standing::Unknown,
            None => Standing::Foreign,
        }
    }

    /// Why a task of `job` may not replace this copy, if it may not.
    pub fn objection_to_replacing(&self, job: JobId) -> Option<&'static str> {
        match self.last_job() {
            Some(last) if last > job => Some("a later job has made"),
            Some(last) if last == job => Some("another task of this job has made"),
            _ if self.sealed().is_some_and(|it| it.is_read_by(job)) => {
                Some("another task of this job, which does not come `after` this one, has read the old")
            }
            _ => None,
        }
    }
}
