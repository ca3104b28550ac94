//! What writers and readers ask of a holder. No request deletes or overwrites anything.

use crate::held::Held;
use crate::holder::Holder;
use bytes::Bytes;
use std::pin::pin;
use std::time::Duration;
use tablestack_driver::Error;
use tablestack_wire::content::checksum;
use tablestack_wire::frames::{Ask, BlockAt, Tell};
use tablestack_wire::limits::BLOCK_BYTES;
use tablestack_wire::procedure::Answer;
use tablestack_wire::roles::{Right, Role};
use tablestack_wire::stripes::Cut;
use tablestack_wire::volumes::{Place, Secret, Span, VolumeId, VolumeMisuse};
use tablestack_wire::{HolderId, Misuse, PartitionId, Refusal, UploadId, codec, ensure};
use tokio::time::timeout;

/// A sharer that waits for a block says so this often. Readers that left it would only crowd the block's holders further.
const PROGRESS_EVERY: Duration = Duration::from_millis(200);

impl Holder {
    /// Like [`answer`](Self::answer), with a way to `tell` a reader of [crowds](crate::crowds) meanwhile.
    pub async fn serve<F: Future>(&self, role: Role, ask: Ask, tell: impl Fn(Tell) -> F) -> Answer {
        let Ask::Get { volume, offset, len, checksum, cached, .. } = ask else {
            return self.answer(role, ask).await;
        };
        let place = Place { volume, span: Span { offset, len, checksum } };
        if cached.is_none() && self.id.store().is_none() && self.crowds.note_read(place) {
            tell(Tell::Push(codec::encode(&place))).await;
        }
        let mut answer = pin!(self.answer(role, ask));
        while cached.is_some() {
            if let Ok(answer) = timeout(PROGRESS_EVERY, &mut answer).await {
                return answer;
            }
            tell(Tell::Progress { is_slow: false }).await;
        }
        answer.await
    }

    /// Answers a `Put` or a `Get`. Unless the holder is ending, the future must be run to its end: it may be syncing
    /// other requests' blocks too.
    pub async fn answer(&self, role: Role, ask: Ask) -> Answer {
        match ask {
            Ask::Put { holder, volume, secret, blocks } => {
                role.require(Right::Write, "upload data")?;
                ensure(holder == self.id && !self.tenure.borrow().is_kept_out(), Refusal::WrongHolder)?;
                if secret == Secret::RESTORING {
                    return self.take_restored(role, volume, blocks).await.map(|()| Bytes::new());
                }
                ensure(secret.opens_file(volume), VolumeMisuse::WrongSecret)?;
                ensure(self.may_own(volume.owner), VolumeMisuse::NotItsOwner)?;
                self.put(volume, blocks).await.map(|()| Bytes::new())
            }
            Ask::Get { holder, volume, offset, len, checksum, piece, cached } => {
                role.require(Right::Read, "read data")?;
                let span = Span { offset, len, checksum };
                let is_block = (1..=BLOCK_BYTES).contains(&(len as usize)) && span.end() <= u32::MAX.into();
                ensure(is_block, VolumeMisuse::BadSpan)?;
                let block = match cached {
                    Some(block) => self.share(Place { volume, span }, block).await?,
                    None if holder == self.id => self.get(volume, span).await?,
                    None => self.relay(holder, Place { volume, span }).await?,
                };
                let Some((width, index)) = piece else { return Ok(block) };
                Ok(Cut::new(span, width).block_at(Some(index), &block).ok_or(VolumeMisuse::BadSpan)?.bytes)
            }
            _ => Err(Refusal::NotLeader { leader: None }),
        }
    }

    /// A failure says nothing of the block.
    async fn share(&self, place: Place, block: (UploadId, u64)) -> Answer {
        ensure(self.may_own(place.volume.owner), VolumeMisuse::NotItsOwner)?;
        let driver = self.driver.lock().clone().ok_or(Refusal::Mending)?;
        self.crowds.share(place, driver.get_to_share(place, block)).await.ok_or(Refusal::Mending)
    }

    async fn put(&self, volume: VolumeId, blocks: Vec<BlockAt>) -> Result<(), Refusal> {
        ensure(!blocks.is_empty(), VolumeMisuse::BadSpan)?;
        let spans = blocks.iter().map(check).collect::<Result<Vec<_>, _>>()?;
        let held = self.held_or(volume, || {
            self.owner(volume.owner).new_file.notify_one();
            Held::writable()
        });
        let mut pairs = spans.iter().zip(blocks);
        let taken =
            held.with_writes(|writes| pairs.try_for_each(|(&span, block)| writes.take(span, block.bytes)))?;
        if let Err(refusal) = taken {
            // The writer has lost track of its offsets. Sealing also drops the blocks that nobody would sync.
            held.seal(refusal.clone());
            return Err(refusal);
        }
        // Blocks gather while a sync is under way, and whoever has the next turn syncs them all: group commit.
        let _turn = held.turn.lock().await;
        if held.with_writes(|writes| writes.are_synced(&spans))? {
            return Ok(());
        }
        let gathered = held.with_writes(|writes| writes.take_gathered())?;
        let offsets = Vec::from_iter(gathered.iter().map(|&(offset, _)| offset));
        self.save(volume, gathered).await.inspect_err(|refusal| held.seal(refusal.clone()))?;
        let are_synced = held.with_writes(|writes| {
            writes.note_synced(&offsets);
            writes.are_synced(&spans)
        });
        ensure(are_synced?, Refusal::UploadExpired)
    }

    /// A cluster's partitions never change.
    pub(crate) fn may_own(&self, owner: PartitionId) -> bool {
        owner != PartitionId::MAP
            && self.driver.lock().as_ref().is_none_or(|it| it.map().partitions.contains_key(&owner))
    }

    /// A store fetches a block for a reader that the network cuts from a separate holder. A tunnel would let that reader
    /// send any bytes to whatever address a holder has claimed.
    async fn relay(&self, holder: HolderId, place: Place) -> Answer {
        ensure(self.id.store().is_some() && holder.store().is_none(), Refusal::WrongHolder)?;
        let driver = self.driver.lock().clone().ok_or(Refusal::Mending)?;
        match driver.get_for_reader(holder, place).await {
            Err(Error::Refused(Refusal::NoBytes)) => Err(Refusal::NoBytes),
            fetched => fetched.or(Err(Refusal::Mending)),
        }
    }

    async fn get(&self, volume: VolumeId, span: Span) -> Answer {
        if volume.lock == Place::ROLL_CALL {
            self.probe().await?;
            ensure(self.unchecked_bytes() == 0, Refusal::Mending)?;
        }
        ensure(volume.lock != Place::LAST_CALL || self.is_spent().await.unwrap_or(false), Refusal::Mending)?;
        ensure(self.held(volume).is_some(), Refusal::NoBytes)?;
        let read = async {
            self.read_block(volume, span).await?.ok_or_else(|| {
                // Only the owner knows whether these bytes should be here.
                self.chores.add(volume, Some(span));
                Refusal::NoBytes
            })
        };
        self.outgoing.share(Place { volume, span }, read).await
    }
}

fn check(block: &BlockAt) -> Result<Span, Refusal> {
    let len = block.bytes.len().try_into().unwrap_or(u32::MAX);
    let span = Span { offset: block.offset, len, checksum: block.checksum };
    ensure(span.is_valid(), VolumeMisuse::BadSpan)?;
    ensure(checksum(&block.bytes) == span.checksum, Misuse::BlockChecksum)?;
    Ok(span)
}
