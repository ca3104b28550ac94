//! What a task with `s3://` or `file://` URLs needs beyond its line: a worker that reaches them, and an export.
//!
//! An export is an ordinary task that comes after the program. So it begins only when an attempt of the program has won
//! and its outputs are safe, it is repeated until it succeeds, and its job is not done before it.

use crate::line::{Definition, Id, Line};
use tablestack_protocol::codec::Encoded;
use tablestack_protocol::limits::{MAX_ID_BYTES, MAX_RESOURCE_NAMES};
use tablestack_protocol::outside::Transfers;
use tablestack_protocol::programs::{Command, Program};
use tablestack_protocol::resources::{Demand, Needs};
use tablestack_protocol::tasks::Work;
use tablestack_protocol::{Format, Name};

const EXPORT_SUFFIX: &str = ">export";
/// Work with URLs cannot be written in an earlier format.
pub(crate) const OUTSIDE_FORMAT: Format = Format(14);

/// The task that publishes another's outputs.
pub struct Export {
    pub id: Name,
    pub work: Work,
    pub needs: Needs,
}

pub(crate) fn transfers(work: &Work) -> Option<&Transfers> {
    let Work::Exec(program) = work else { return None };
    program.outside.as_deref()
}

/// Encodes the work of a new job.
pub fn encode_work(work: &Work, usual: Format) -> Encoded<Work> {
    transfers(work).map_or(usual, |_| OUTSIDE_FORMAT).during(|| Encoded::new(work))
}

/// The `needs` of a task, and a worker that reaches the URLs of its `work`.
pub fn with_reach(needs: &Needs, work: &Work) -> Result<Needs, String> {
    transfers(work).map_or_else(|| Ok(needs.clone()), |transfers| reaching(needs, transfers))
}

fn reaching(needs: &Needs, transfers: &Transfers) -> Result<Needs, String> {
    let mut demand = Demand::clone(needs);
    demand.labels.extend(transfers.labels());
    match demand.labels.len() <= MAX_RESOURCE_NAMES {
        true => Ok(demand.into()),
        false => Err(format!("a task may have at most {MAX_RESOURCE_NAMES} labels and buckets together")),
    }
}

impl Export {
    /// A task without outside outputs has none.
    pub fn of(id: &str, work: &Work) -> Result<Option<Export>, String> {
        let Some(Transfers { outputs, .. }) = transfers(work).filter(|it| !it.outputs.is_empty()) else {
            return Ok(None);
        };
        let longest = MAX_ID_BYTES - EXPORT_SUFFIX.len();
        if id.len() > longest {
            return Err(format!("the id of a task with a URL among its outputs has at most {longest} bytes"));
        }
        let exports = Vec::from_iter(outputs.iter().map(|(_, url)| url.clone()));
        // The arguments are only for people to read.
        let argv = vec!["export".into(), exports[0].to_string()];
        let outside = Some(Box::new(Transfers { exports, ..Transfers::default() }));
        let program =
            Program { command: Command { argv, ..Command::default() }, outside, ..Program::default() };
        let work = Work::Exec(Box::new(program));
        // Only the outputs' names tell which URLs are folders.
        let needs = reaching(Needs::NONE, &Transfers { outputs: outputs.clone(), ..Transfers::default() })?;
        Ok(Some(Export { id: format!("{id}{EXPORT_SUFFIX}").into(), work, needs }))
    }
}

impl<'a> Line<'a> {
    /// This line's task, and its export if it has one.
    pub(crate) fn with_export(mut self) -> Result<(Line<'a>, Option<Box<Line<'a>>>), String> {
        let Definition { id, priority, retries, needs, work, .. } = &mut self.definition;
        if transfers(work).is_none() {
            return Ok((self, None));
        }
        *needs = with_reach(needs, work)?;
        let export = Export::of(id, work)?.map(|Export { id: own_id, work, needs }| {
            let (priority, retries, reads) = (*priority, *retries, Default::default());
            Box::new(Line {
                definition: Definition { id: own_id, slots: 1, priority, retries, needs, reads, work },
                group: self.group.clone(),
                after: vec![Id(id.to_string().into())],
                messages: 0,
                receivers: Vec::new(),
            })
        });
        Ok((self, export))
    }
}
