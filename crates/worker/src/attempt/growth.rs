//! What only an attempt in a growing job can do: read values, return one, and add tasks.

use super::{Attempt, Setback};
use bytes::Bytes;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::growing::{ConstantId, NamedTask, ReadHomes, ValueName, Yield};
use tablestack_protocol::limits::INLINE_BODY_BYTES;
use tablestack_protocol::mail::Body;

type Blocks<'a> = BoxStream<'a, Result<Bytes, Setback>>;

impl Attempt {
    pub async fn find_values(&self, names: &[ValueName]) -> Result<Vec<Body>, Setback> {
        let (host, client, job) = (&self.workshop.host, &self.workshop.client, self.assignment.job);
        let known = host.homes().get(&job).cloned();
        let homes = match known {
            Some(homes) => homes,
            None => client.read(self.partition, ReadHomes { job }).await?.into(),
        };
        host.homes().put(job, homes.clone());
        Ok(client.jobs().values(job, &homes, names).await?)
    }

    pub async fn spawn(&mut self, task: NamedTask) -> Result<(), Setback> {
        let bytes = task.bytes();
        self.yields().additions.tasks.push(task);
        self.added(bytes).await
    }

    pub async fn add_constant(
        &mut self,
        id: ConstantId,
        size: u64,
        blocks: Blocks<'_>,
    ) -> Result<(), Setback> {
        let (body, bytes) = self.save_body(size, blocks).await?;
        self.yields().additions.constants.push((id, body));
        self.added(bytes).await
    }

    /// It must be the last effect, since it goes in the report that has the outcome.
    pub async fn return_value(&mut self, size: u64, blocks: Blocks<'_>) -> Result<(), Setback> {
        if size > 0 {
            let (body, bytes) = self.save_body(size, blocks).await?;
            self.yields().value = Some(body);
            self.draft.size += bytes;
        }
        Ok(())
    }

    fn yields(&mut self) -> &mut Yield {
        self.draft.effects.yields.get_or_insert_default()
    }

    /// Also returns how many bytes it adds to the report.
    async fn save_body(
        &mut self,
        size: u64,
        mut blocks: Blocks<'_>,
    ) -> Result<(Body<NewContent>, usize), Setback> {
        if size <= INLINE_BODY_BYTES as u64 {
            return Ok((Body::Inline(blocks.try_next().await?.unwrap_or_default()), size as usize));
        }
        let (content, attached) = Box::pin(self.save_blocks(size, blocks)).await?;
        Ok((Body::Stored(content), attached))
    }
}
