//! What an attempt reads: its mail and its files.
//!
//! Small inputs mostly come with the lease. The rest are taken from the process's cache or fetched:
//! small ones many to a round trip, and large ones a [window](super::read_ahead) ahead of the reader.
//!
//! They are read before the work is done, so an attempt that gives up on a partition that is down loses nothing, and frees its slots.

use super::read_ahead::ReadAhead;
use super::{Attempt, AttemptError, Turn, WINDOW_BYTES, Workshop};
use crate::memory::{Key, Room};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use std::collections::VecDeque;
use std::mem;
use std::ops::Range;
use std::sync::Arc;
use tablestack_client::content::batch_len;
use tablestack_client::{Error, Result, cipher};
use tablestack_protocol::codec::Encoded;
use tablestack_protocol::content::{Content, Striped};
use tablestack_protocol::encrypted::ContentKey;
use tablestack_protocol::exchange::{Input, Particulars};
use tablestack_protocol::files::{FileError, FileOp, Node, Transact};
use tablestack_protocol::limits::{BLOCK_BYTES, CALL_BYTES, PAGE_ROWS};
use tablestack_protocol::mail::{Body, Message, ReadMail};
use tablestack_protocol::sections::ReadSection;
use tablestack_protocol::{PartitionId, Path, Refusal};

/// How many pages of mail are asked for at a time.
const MAIL_WINDOW: usize = 4;

impl Attempt {
    /// Reads those sections of a long task that did not come with its lease.
    pub async fn complete_assignment(&mut self) -> Result<(), AttemptError> {
        let lease = self.proof();
        let (client, assignment) = (&self.workshop.client, &mut self.assignment);
        let mut work = assignment.work.bytes().to_vec();
        for index in 1..=mem::take(&mut assignment.more_sections) {
            let inputs_before = assignment.inputs.len() as u32;
            let read = ReadSection { lease, index, inputs_before };
            let more = client.read(self.partition, read).await?;
            work.extend_from_slice(&more.work);
            assignment.receivers.extend(more.receivers);
            assignment.inputs.extend(more.inputs);
            if let Particulars::InputTimes(times) = &mut assignment.particulars {
                times.extend(more.input_times);
            }
        }
        assignment.work = Encoded::from_bytes(work.into());
        Ok(())
    }

    /// Looks a name up on the task's own partition, which will need it for the commit anyway.
    pub async fn look_up(&self, path: Path) -> Result<Option<Node>> {
        self.node_from(self.client(), FileOp::Stat { path }).await
    }

    /// A client for the files that a task is given after its start. The stores hold those to the rights of its job.
    pub fn client_for_task(&self) -> tablestack_client::Client {
        let client = &self.workshop.client;
        self.assignment
            .rights
            .as_deref()
            .map_or_else(|| client.clone(), |party| client.acting_for(party.clone()))
    }

    /// Begins a [watch](FileOp::Watch) on the directory at `path`, if there is one.
    pub async fn watch(&self, path: Path) -> Result<Option<Node>> {
        self.node_from(self.client(), FileOp::Watch { path }).await
    }

    /// Likewise, for a [watch on its own names](FileOp::WatchNames), with the rights of the task's job.
    pub async fn watch_names(&self, path: Path) -> Result<Option<Node>> {
        self.node_from(&self.client_for_task(), FileOp::WatchNames { path }).await
    }

    /// Changes files at once, whatever becomes of the attempt.
    pub async fn transact(&self, ops: Vec<FileOp>, blob: bytes::Bytes) -> Result<Vec<Option<Node>>> {
        self.workshop.client.call_with(self.partition, Transact { ops }, blob).await
    }

    async fn node_from(&self, client: &tablestack_client::Client, step: FileOp) -> Result<Option<Node>> {
        match client.hasty().call(self.partition, Transact { ops: vec![step] }).await {
            Err(error) if matches!(error.named(), Some(FileError::NotFound(_))) => Ok(None),
            nodes => Ok(nodes?.pop().flatten()),
        }
    }

    /// All the messages that this lease consumes, in order of arrival.
    pub async fn take_mail(&mut self) -> Result<Vec<Message>, AttemptError> {
        let first_page = mem::take(&mut self.assignment.mail).decode_in_place();
        let mut mail =
            first_page.map_err(|error| AttemptError::Hindered(format!("its mail is damaged: {error}")))?;
        let count = self.assignment.messages as usize;
        if mail.len() < count {
            Box::pin(self.read_rest_of_mail(&mut mail, count)).await?;
        }
        mail.truncate(count);
        Ok(mail)
    }

    async fn read_rest_of_mail(&self, mail: &mut Vec<Message>, count: usize) -> Result<(), AttemptError> {
        let stretches = stream::iter((mail.len()..count).step_by(PAGE_ROWS));
        let reads = stretches.map(|from| self.read_mail(from, PAGE_ROWS.min(count - from)));
        let mut ahead = reads.buffered(MAIL_WINDOW);
        while let Some(stretch) = ahead.try_next().await? {
            mail.extend(stretch);
        }
        Ok(())
    }

    /// Reads `count` messages, starting at position `from`. That takes several reads if the messages are large.
    async fn read_mail(&self, from: usize, count: usize) -> Result<Vec<Message>, AttemptError> {
        let mut mail = Vec::new();
        while mail.len() < count {
            let read = ReadMail { lease: self.proof(), from: (from + mail.len()) as u32 };
            let page = self.workshop.client.read(self.partition, read).await?;
            if page.is_empty() {
                return Err(AttemptError::Hindered("some of its mail is missing".into()));
            }
            mail.extend(page);
        }
        mail.truncate(count);
        Ok(mail)
    }

    /// Reads the body of each of these messages, and then each of the task's files.
    pub fn reader(&mut self, mail: &[Message]) -> Reader<'_> {
        let mut keys = VecDeque::new();
        let body = |message: &Message| match &message.body {
            Body::Inline(bytes) => Input { content: Content::Empty, bytes: Some(bytes.clone()) },
            Body::Stored(stored) => {
                keys.extend((stored.content != Content::Empty).then_some(stored.key));
                Input { content: stored.content.clone(), bytes: None }
            }
        };
        let inputs = mail.iter().map(body).chain(mem::take(&mut self.assignment.inputs)).collect();
        Reader {
            workshop: &self.workshop,
            partition: self.partition,
            inputs,
            keys,
            ahead: None,
            room: Room::default(),
            turn: Turn::default(),
        }
    }

    /// A range within large content, for work that is under way and so is not lightly given up.
    pub fn stream_range(&self, striped: Arc<Striped>, range: Range<u64>) -> BoxStream<'_, Result<Bytes>> {
        const BLOCK: u64 = BLOCK_BYTES as u64;
        let numbers = if range.is_empty() { 0..0 } else { range.start / BLOCK..range.end.div_ceil(BLOCK) };
        let ahead =
            ReadAhead::new(&self.workshop, self.client().clone(), [(striped, numbers.clone())].into());
        let blocks = stream::unfold(ahead, |mut ahead| async move { Some((ahead.next().await?, ahead)) });
        let cut = move |(number, block): (u64, Result<Bytes>)| {
            let within = |offset: u64| offset.saturating_sub(number * BLOCK).min(BLOCK) as usize;
            Ok(block?.slice(within(range.start)..within(range.end)))
        };
        stream::iter(numbers).zip(blocks).map(cut).boxed()
    }

    /// Reads each of these files.
    pub fn reader_of(&mut self, inputs: VecDeque<Input>) -> Reader<'_> {
        let keys = VecDeque::new();
        Reader {
            workshop: &self.workshop,
            partition: self.partition,
            inputs,
            keys,
            ahead: None,
            room: Room::default(),
            turn: Turn::default(),
        }
    }
}

pub struct Reader<'a> {
    workshop: &'a Workshop,
    /// The task's own.
    partition: PartitionId,
    inputs: VecDeque<Input>,
    /// The keys of the first inputs that have content. Those are messages, and the rest are files.
    keys: VecDeque<ContentKey>,
    /// All the large inputs, from when anything is first fetched.
    ahead: Option<Box<ReadAhead>>,
    /// The memory that is reserved for bytes that have been fetched and not yet read.
    room: Room,
    turn: Turn,
}

impl Reader<'_> {
    pub fn is_done(&self) -> bool {
        self.inputs.is_empty()
    }

    /// Passes all of the next input to `sink`, in order.
    pub async fn read_next(&mut self, mut sink: impl FnMut(&[u8]) + Send) -> Result<()> {
        if self.must_fetch() {
            Box::pin(self.fetch_ahead()).await?;
        }
        match self.inputs.front() {
            Some(Input { content: Content::Large(_), bytes: None }) => {
                Box::pin(self.read_large(sink)).await?
            }
            _ => {
                let bytes = self.take_small();
                sink(&bytes);
                self.turn.spend(bytes.len()).await;
            }
        }
        Ok(())
    }

    /// All of the next input, in one or more pieces of at most a block.
    pub async fn stream_next(&mut self) -> Result<BoxStream<'_, Result<Bytes>>> {
        if self.must_fetch() {
            self.fetch_ahead().await?;
        }
        let Some(striped) = self.inputs.front().and_then(large) else {
            return Ok(stream::iter([Ok(self.take_small())]).boxed());
        };
        let count = striped.blocks() as usize;
        self.begin_large().await;
        self.inputs.pop_front();
        let next = |ahead: Option<_>| async move {
            let ahead: &mut ReadAhead = ahead?;
            Some((ahead.next().await?, Some(ahead)))
        };
        let blocks = stream::unfold(self.ahead.as_deref_mut(), next).take(count).boxed();
        Ok(match self.keys.pop_front() {
            Some(key) => cipher::apply_to_blocks(key, blocks).boxed(),
            None => blocks,
        })
    }

    /// The plain text of the next input, whose bytes are here.
    fn take_small(&mut self) -> Bytes {
        let Some(Input { content, bytes }) = self.inputs.pop_front() else { return Bytes::new() };
        let bytes = bytes.unwrap_or_default();
        match self.keys.pop_front_if(|_| content != Content::Empty) {
            Some(key) => cipher::apply(key, bytes),
            None => bytes,
        }
    }

    /// Whether the next input is small, and neither came with the lease nor is in the cache.
    fn must_fetch(&mut self) -> bool {
        let Some(Input { content: Content::Small { partition, extent }, bytes: bytes @ None }) =
            self.inputs.front_mut()
        else {
            return false;
        };
        *bytes = self.workshop.host.cache.get(&Key::Small(*partition, *extent));
        bytes.is_none()
    }

    /// Gets the bytes of the small inputs that come next, as many as fit in a call.
    async fn fetch_ahead(&mut self) -> Result<()> {
        self.begin_large().await;
        let mut count = batch_len(self.inputs.iter().map(small_bytes));
        loop {
            match self.fetch_small(count).await {
                // The error must come at the very input that is lost, so that the caller can name it.
                Err(Error::Refused(Refusal::NoBytes)) if count > 1 => count /= 2,
                outcome => return outcome,
            }
        }
    }

    async fn fetch_small(&mut self, count: usize) -> Result<()> {
        let Workshop { host, client, .. } = self.workshop;
        let (mut wanted, mut gaps) = (Vec::new(), Vec::new());
        for input in self.inputs.range_mut(..count) {
            if let Input { content: Content::Small { partition, extent }, bytes: bytes @ None } = input {
                *bytes = host.cache.get(&Key::Small(*partition, *extent));
                if bytes.is_none() {
                    wanted.push((*partition, *extent));
                    gaps.push(bytes);
                }
            }
        }
        if self.ahead.is_none() {
            self.room = Room::default();
            self.room = host
                .budget
                .reserve(self.partition, wanted.iter().map(|(_, extent)| extent.len as usize).sum())
                .await;
        }
        let fetched = client.hasty().fetch_scattered(&wanted).await?;
        for (((partition, extent), gap), bytes) in wanted.into_iter().zip(gaps).zip(fetched) {
            host.cache.insert(Key::Small(partition, extent), Bytes::copy_from_slice(&bytes));
            *gap = Some(bytes);
        }
        Ok(())
    }

    async fn read_large(&mut self, mut sink: impl FnMut(&[u8]) + Send) -> Result<()> {
        let mut turn = mem::take(&mut self.turn);
        let mut blocks = self.stream_next().await?;
        while let Some(bytes) = blocks.try_next().await? {
            sink(&bytes);
            turn.spend(bytes.len()).await;
        }
        drop(blocks);
        self.turn = turn;
        Ok(())
    }

    /// Begins to fetch the large inputs, if there are any. A task may not ask for memory while it holds some, so this
    /// also reserves what the small ones will need.
    async fn begin_large(&mut self) {
        let files = || self.inputs.iter().filter_map(large);
        if self.ahead.is_some() || files().next().is_none() {
            return;
        }
        let large_bytes = files().fold(0, |sum: u64, file| sum.saturating_add(file.size)).min(WINDOW_BYTES);
        let small_bytes = self.inputs.iter().map(small_bytes).sum::<usize>().min(CALL_BYTES);
        let unasked = files().map(|file| (file.clone(), 0..file.blocks())).collect();
        self.room =
            self.workshop.host.budget.reserve(self.partition, large_bytes as usize + small_bytes).await;
        self.ahead = Some(Box::new(ReadAhead::new(self.workshop, self.workshop.client.hasty(), unasked)));
    }
}

/// An input that comes from holders.
fn large(input: &Input) -> Option<&Arc<Striped>> {
    match input {
        Input { content: Content::Large(striped), bytes: None } if striped.size > 0 => Some(striped),
        _ => None,
    }
}

fn small_bytes(input: &Input) -> usize {
    if let Content::Small { extent, .. } = input.content { extent.len as usize } else { 0 }
}
