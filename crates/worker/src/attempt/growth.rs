//! What only an attempt in a growing job can do: read values, return one, and add tasks.

use super::effects::ROW_BYTES;
use super::{Attempt, AttemptError};
use crate::lookups::Lookups;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tablestack_client::{Error, cipher};
use tablestack_protocol::content::NewContent;
use tablestack_protocol::encrypted::{ContentKey, Encrypted};
use tablestack_protocol::exchange::Unanswered;
use tablestack_protocol::growing::{ConstantId, NamedTask, ValueName, Yield};
use tablestack_protocol::limits::{INLINE_BODY_BYTES, MAX_BLOB_CONTENT_BYTES};
use tablestack_protocol::mail::Body;

type Blocks<'a> = BoxStream<'a, Result<Bytes, AttemptError>>;

fn of_lookup(error: Error) -> AttemptError {
    match error {
        Error::Unavailable { partition, .. } => AttemptError::CutOff(
            Unanswered { partition, for_bytes: false, is_stranded: false },
            error.to_string(),
        ),
        error => error.into(),
    }
}

impl Attempt {
    pub async fn find_values(&self, names: &[ValueName]) -> Result<Vec<Body>, AttemptError> {
        let access = self.assignment.values.as_deref();
        let access = access
            .ok_or_else(|| AttemptError::Failed("its job came from a file, and has no values".into()))?;
        self.client().hasty().jobs().values(self.assignment.job, access, names).await.map_err(of_lookup)
    }

    /// `None` if they cannot all be found at once.
    pub(crate) async fn peek_at_values(
        &self,
        lookups: &Lookups,
        names: &[ValueName],
    ) -> Result<Option<Vec<Body>>, AttemptError> {
        let Some(access) = self.assignment.values.as_deref() else { return Ok(None) };
        lookups.peek(self.client(), self.assignment.job, access, names).await.map_err(of_lookup)
    }

    pub async fn spawn(&mut self, task: NamedTask) -> Result<(), AttemptError> {
        task.needs.check().map_err(|refusal| AttemptError::Failed(refusal.to_string()))?;
        let bytes = task.bytes() + task.after.len() * ROW_BYTES;
        self.yields().additions.tasks.push(task);
        self.added(bytes).await
    }

    pub async fn add_constant(
        &mut self,
        id: ConstantId,
        size: u64,
        blocks: Blocks<'_>,
    ) -> Result<(), AttemptError> {
        let (body, bytes) = self.save_body(size, blocks).await?;
        self.yields().additions.constants.push((id, body));
        self.added(bytes).await
    }

    /// Saves the task's return value. It goes in the report that has the outcome, so it must be the last effect, unless it
    /// is large and [the work goes on](Attempt::write_while_working).
    /// Returns the key of a value that is stored out of line.
    pub async fn return_value(
        &mut self,
        size: u64,
        blocks: Blocks<'_>,
    ) -> Result<Option<ContentKey>, AttemptError> {
        if size == 0 {
            return Ok(None);
        }
        let (body, bytes) = self.save_body(size, blocks).await?;
        let key = if let Body::Stored(stored) = &body { Some(stored.key) } else { None };
        self.yields().value = Some(body);
        self.draft.size += bytes;
        Ok(key)
    }

    fn yields(&mut self) -> &mut Yield {
        self.draft.effects.yields.get_or_insert_default()
    }

    /// Saves a value or a constant, inline if it is small. Also returns how many bytes that adds to the report.
    async fn save_body(
        &mut self,
        size: u64,
        mut blocks: Blocks<'_>,
    ) -> Result<(Body<NewContent>, usize), AttemptError> {
        if size <= INLINE_BODY_BYTES as u64 {
            return Ok((Body::Inline(blocks.try_next().await?.unwrap_or_default()), size as usize));
        }
        let key = self.client().new_content_key();
        let blocks = cipher::apply_to_blocks(key, blocks).boxed();
        let (content, blob_bytes) =
            Box::pin(self.save_blocks(size, blocks, MAX_BLOB_CONTENT_BYTES as u64)).await?;
        Ok((Body::Stored(Encrypted::new(content, key)), blob_bytes))
    }
}
