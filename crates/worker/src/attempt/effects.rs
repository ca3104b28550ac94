//! What an attempt writes: files, changes to names, and messages.
//!
//! Effects gather in a draft, which leaves with the outcome. A draft that grows to the size of a call is sent ahead
//! as a part. The attempt fills the next draft while that part is being saved, and waits for the partition's answer
//! before it sends another. So any amount of effects takes bounded memory.

use super::outputs::Outputs;
use super::{Attempt, AttemptError, Turn, WINDOW_BYTES};
use crate::memory::Room;
use crate::piece::{Piece, Receipt};
use bytes::Bytes;
use std::mem;
use tablestack_client::cipher;
use tablestack_client::content::Blob;
use tablestack_protocol::capture::Captured;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::encrypted::Encrypted;
use tablestack_protocol::exchange::{Effects, Outcome, Report};
use tablestack_protocol::files::FileOp;
use tablestack_protocol::growing::ValueName;
use tablestack_protocol::ids::stable_hash;
use tablestack_protocol::limits::{CALL_BYTES, INLINE_BODY_BYTES, LOG_END_BYTES, MAX_BLOB_CONTENT_BYTES};
use tablestack_protocol::mail::{Body, Outgoing, Receiver};
use tablestack_protocol::outside::OutsideAccess;
use tablestack_protocol::programs::{Log, Printed};
use tablestack_protocol::{LeaseId, Path};
use tokio::sync::oneshot;

/// Roughly what one effect takes when encoded, besides its paths and bytes.
const EFFECT_BYTES: usize = 64;
/// A store [weighs](tablestack_protocol::cost) a call by its rows too. So each part of a path, and each task that
/// a new one comes after, counts as this many bytes more. A call then has far fewer rows than a store takes.
pub(super) const ROW_BYTES: usize = 16;

pub(super) fn size_of_path(path: &Path) -> usize {
    let bytes = path.as_str().as_bytes();
    bytes.len() + bytes.iter().filter(|&&byte| byte == b'/').count() * ROW_BYTES
}

#[derive(Default)]
pub(super) struct Draft {
    part: u32,
    /// Whether an earlier part has changed files.
    has_changed_files: bool,
    /// Tells when the part before this one has been saved.
    earlier: Option<oneshot::Receiver<()>>,
    pub effects: Effects,
    pub blob: Blob,
    pub size: usize,
    room: Room,
    /// Most attempts write no large file.
    pub outputs: Option<Box<Outputs>>,
    turn: Turn,
    /// What the program printed. The `start` of each stream goes into the blob of the report that has the outcome.
    log: Option<Box<Log<Bytes>>>,
}

impl Draft {
    fn cut(&mut self, lease_id: LeaseId, outcome: Option<Outcome>, receipt: Receipt) -> Piece {
        self.has_changed_files = self.changes_files();
        let report = Report {
            lease_id,
            part: self.part,
            effects: mem::take(&mut self.effects),
            outcome,
            worked: None,
        };
        self.part += 1;
        Piece { report, blob: mem::take(&mut self.blob), size: mem::take(&mut self.size), receipt }
    }

    fn changes_files(&self) -> bool {
        self.has_changed_files || self.effects.files.iter().any(|op| !op.is_observation())
    }

    pub fn finish(mut self, lease_id: LeaseId, outcome: Outcome) -> Piece {
        let _uploads = self.outputs.take().map(|outputs| outputs.uploads);
        let receipt = Receipt { _room: mem::take(&mut self.room), _uploads, ..Receipt::default() };
        self.size += EFFECT_BYTES;
        self.size += match &outcome {
            Outcome::Stepped { state } => state.len(),
            Outcome::Failed { error, .. } => error.len(),
            _ => 0,
        };
        self.effects.log = self.log.take().map(|log| self.attach_log(*log));
        self.cut(lease_id, Some(outcome), receipt)
    }

    pub async fn await_earlier_part(&mut self) -> Result<(), AttemptError> {
        let Some(answered) = self.earlier.take() else { return Ok(()) };
        answered.await.map_err(|_| AttemptError::Hindered("a part of its effects was not saved".into()))
    }

    pub fn is_saving(&self) -> bool {
        self.outputs.as_ref().is_some_and(|outputs| outputs.is_saving())
    }

    pub fn has_log(&self) -> bool {
        self.log.is_some()
    }

    pub fn discard(&mut self) {
        *self = Draft { part: self.part, log: self.log.take(), ..Draft::default() };
    }

    fn attach_log(&mut self, Log { attempt, exit_code, stdout, stderr }: Log<Bytes>) -> Box<Log<NewContent>> {
        let mut attach = |Printed { size, start, end }: Printed<Bytes>| {
            self.size += start.as_ref().map_or(0, |start| start.content.len()) + end.len();
            let start = start.map(|start| Encrypted::new(self.blob.add(&start.content), start.key));
            Printed { size, start, end }
        };
        Box::new(Log { attempt, exit_code, stdout: attach(stdout), stderr: attach(stderr) })
    }
}

impl Attempt {
    /// Waits for the memory to write files and messages of these sizes. Call it once, after all inputs are read.
    pub async fn make_room(&mut self, sizes: impl Iterator<Item = u64>) {
        let (mut blob_bytes, mut uploaded, mut all, mut for_holders) = (0, 0u64, 0u64, 0u64);
        let largest_in_blob = self.largest_file_in_blob();
        for size in sizes {
            all = all.saturating_add(size);
            for_holders = for_holders.saturating_add(if size > largest_in_blob { size } else { 0 });
            if size <= MAX_BLOB_CONTENT_BYTES as u64 {
                blob_bytes = (blob_bytes + size as usize).min(2 * CALL_BYTES);
            } else {
                uploaded = WINDOW_BYTES.min(size.saturating_add(uploaded));
            }
        }
        if all > WINDOW_BYTES {
            self.begin_outputs(all);
        }
        self.draft.room =
            self.workshop.host.budget.reserve(self.partition, blob_bytes + uploaded as usize).await;
        self.begin_saving(for_holders);
    }

    /// Keeps what a program has printed, whatever the attempt's outcome.
    pub fn keep_log(&mut self, exit_code: u8, stdout: Captured, stderr: Captured) {
        let [stdout, stderr] = [stdout, stderr].map(|Captured { size, mut kept }| {
            let end = kept.split_off(kept.len().saturating_sub(LOG_END_BYTES));
            let key = (!kept.is_empty()).then(|| self.client().new_content_key());
            let start = key.map(|key| Encrypted::new(cipher::apply(key, kept), key));
            Printed { size, start, end }
        });
        self.draft.log = Some(Box::new(Log { attempt: self.assignment.attempt, exit_code, stdout, stderr }));
    }

    pub fn has_changed_files(&self) -> bool {
        self.draft.changes_files()
    }

    /// Adds a step that has no content.
    pub async fn add_step(&mut self, step: FileOp) -> Result<(), AttemptError> {
        let bytes = step.paths().map(size_of_path).sum();
        self.draft.effects.files.push(step);
        self.added(bytes).await
    }

    /// Tells the lineage of a version outside the cluster.
    pub async fn note_access(&mut self, access: OutsideAccess) -> Result<(), AttemptError> {
        let bytes = access.bytes();
        self.draft.effects.outside.push(access);
        self.added(bytes).await
    }

    /// Tells the lineage that a function has been given these values.
    pub async fn note_values(&mut self, names: &[ValueName]) -> Result<(), AttemptError> {
        for name in names {
            if let ValueName::Task(id) = name {
                self.draft.effects.values.push(stable_hash(id));
                self.added(0).await?;
            }
        }
        Ok(())
    }

    pub async fn rename(&mut self, from: Path, to: Path) -> Result<(), AttemptError> {
        let bytes = size_of_path(&from) + size_of_path(&to);
        self.draft.effects.files.push(FileOp::Rename { from, to, replace: false });
        self.added(bytes).await
    }

    /// Deletes a file, or a whole directory.
    pub async fn delete(&mut self, path: Path) -> Result<(), AttemptError> {
        let bytes = size_of_path(&path);
        self.draft.effects.files.push(FileOp::Delete { path, recursive: true });
        self.added(bytes).await
    }

    pub async fn send(
        &mut self,
        to: Receiver,
        size: usize,
        fill: impl FnOnce(&mut [u8]),
    ) -> Result<(), AttemptError> {
        let body = if size <= INLINE_BODY_BYTES {
            Body::Inline(filled(size, fill))
        } else {
            let key = self.client().new_content_key();
            Body::Stored(cipher::add_encrypted(&mut self.draft.blob, key, size, fill))
        };
        let bytes = to.name_bytes() + size;
        self.draft.effects.sends.push(Outgoing { to, body });
        self.added(bytes).await
    }

    pub(super) async fn added(&mut self, bytes: usize) -> Result<(), AttemptError> {
        self.draft.size += bytes + EFFECT_BYTES;
        self.draft.turn.spend(bytes).await;
        if self.draft.size >= CALL_BYTES { Box::pin(self.send_part()).await } else { Ok(()) }
    }

    pub(super) async fn send_part(&mut self) -> Result<(), AttemptError> {
        self.await_files(0).await?;
        self.draft.await_earlier_part().await?;
        let (waiter, answered) = oneshot::channel();
        let _listed = self.draft.outputs.as_mut().map(|outputs| Box::new(outputs.take_listed()));
        let receipt = Receipt { waiter: Some(waiter), _listed, ..Receipt::default() };
        let mut piece = self.draft.cut(self.assignment.lease_id, None, receipt);
        if let Some(value) = piece.report.effects.yields.as_mut().and_then(|yields| yields.value.take()) {
            self.draft.effects.yields.get_or_insert_default().value = Some(value);
        }
        let _ = self.workshop.reporter.send((self.session_proof.session, piece)).await;
        self.draft.earlier = Some(answered);
        Ok(())
    }
}

pub(super) fn filled(len: usize, fill: impl FnOnce(&mut [u8])) -> Bytes {
    let mut bytes = vec![0; len];
    fill(&mut bytes);
    bytes.into()
}
