//! A task has its job's rights to [teams' directories](tablestack_protocol::teams).
//!
//! Its start checks all that it is to be given, and its commit all that it changes. A function opens files as it goes, and a
//! program's input folders are listed after its start, so the worker asks for those in the job's name.

use crate::tables::{Part, Scheduler};
use tablestack_engine::{System, Txn};
use tablestack_protocol::content::Content;
use tablestack_protocol::files::FileOp;
use tablestack_protocol::outside::COPIES;
use tablestack_protocol::programs::Program;
use tablestack_protocol::roles::Credential;
use tablestack_protocol::tasks::{Kind, Spec};
use tablestack_protocol::teams::{Bar, Party, top_of};
use tablestack_protocol::{JobId, Refusal};

impl Scheduler {
    /// Guards a job's tasks, logs and values.
    pub(crate) fn require_shown(&self, system: &System, job: JobId, to: Credential) -> Result<(), Refusal> {
        let teams = &system.map().teams;
        let part = (!teams.directories.is_empty()).then(|| self.readable_part(job)).flatten();
        Ok(part.map_or(Ok(()), |part| teams.require_job(&teams.party_of(to), &part.party()))?)
    }
}

impl Part {
    pub(crate) fn party(&self) -> Party {
        self.owner.party(&self.steering)
    }

    /// Whether anybody must not learn what its tasks print.
    pub(crate) fn is_private(&self, system: &System) -> bool {
        system.map().teams.require_job(&Party::Team(Default::default()), &self.party()).is_err()
    }

    /// Why a task may not start, if it may not. `program` is called only if it matters.
    pub(crate) fn objection_to_start<'p>(
        &self,
        txn: &mut Txn,
        mut reads: impl Iterator<Item = &'p str>,
        program: impl FnOnce() -> Option<Box<Program>>,
    ) -> Option<String> {
        let (teams, party) = (&txn.map().teams, self.party());
        if !teams.restricts(&party) {
            return None;
        }
        let outcome = reads.try_for_each(|path| teams.require_path(&party, path)).and_then(|()| {
            let Some(program) = program() else { return Ok(()) };
            let named = program.input_folders.iter().chain(&program.outputs).map(|(_, path)| path);
            named.chain(&program.deletes).try_for_each(|path| teams.require_tree(&party, path.as_str()))
        });
        self.object(txn, outcome)
    }

    /// Why an attempt may not make these changes, if it may not.
    pub(crate) fn objection_to_commit<'p>(
        &self,
        txn: &mut Txn,
        spec: &Spec,
        ops: impl Iterator<Item = &'p FileOp<Content>>,
    ) -> Option<String> {
        let teams = Some(&txn.map().teams).filter(|teams| !teams.directories.is_empty())?;
        let (party, mut outcome) = (self.party(), Ok(()));
        // A program's start has checked the paths that it names. So any among the copies is that of one of its URLs.
        let is_program = Kind::of(&spec.work) == Some(Kind::Exec);
        let is_copy = |op: &&FileOp<_>| {
            is_program
                && op.paths().next().is_some()
                && op.paths().all(|it| top_of(it.as_str()) == top_of(COPIES))
        };
        for op in ops.filter(|op| !is_copy(op)) {
            op.reach(Content::size, &mut |reach| {
                if outcome.is_ok() {
                    outcome = teams.admit(&party, reach, |_| true);
                }
            });
        }
        self.object(txn, outcome)
    }

    fn object(&self, txn: &mut Txn, outcome: Result<(), Bar>) -> Option<String> {
        let words = outcome.err()?.to_string();
        if let Some(caller) = self.owner.0 {
            txn.log_refusal(caller, format!("for a task: {words}").into());
        }
        Some(words)
    }
}
