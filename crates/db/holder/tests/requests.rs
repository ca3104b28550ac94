//! What a holder tells writers and readers. The simulator tests its dealings with the owners.

use bytes::Bytes;
use futures::future::{join_all, pending, ready};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tablestack_holder::{Disk, Holder, Pending, Room, Settings};
use tablestack_wire::content::checksum;
use tablestack_wire::frames::{Ask, BlockAt};
use tablestack_wire::holders::Identity;
use tablestack_wire::procedure::Answer;
use tablestack_wire::roles::Role;
use tablestack_wire::volumes::{Place, Secret, VolumeId, VolumeMisuse};
use tablestack_wire::{HolderId, Misuse, NodeId, PartitionId, Refusal};
use tokio::time::{Instant, sleep, timeout};

const SYNC: Duration = Duration::from_millis(10);
const RESERVE: u64 = 1 << 20;
const SECRET: Secret = Secret(5);
const HERE: HolderId = HolderId(1);

/// It keeps only what is synced.
#[derive(Default)]
struct Blocks {
    synced: Mutex<BTreeMap<(VolumeId, u32), Bytes>>,
    syncs: Mutex<usize>,
    next_error: Mutex<Option<ErrorKind>>,
    reads_hang: Mutex<bool>,
}

impl Disk for Blocks {
    fn list(&self) -> Pending<'_, Vec<(VolumeId, u64)>> {
        Box::pin(ready(Ok(self.synced.lock().keys().map(|&(volume, _)| (volume, 1)).collect())))
    }

    fn save(&self, volume: VolumeId, blocks: Vec<(u32, Bytes)>) -> Pending<'_, ()> {
        Box::pin(async move {
            sleep(SYNC).await;
            self.next_error.lock().take().map_or(Ok(()), Err)?;
            *self.syncs.lock() += 1;
            self.synced.lock().extend(blocks.into_iter().map(|(offset, bytes)| ((volume, offset), bytes)));
            Ok(())
        })
    }

    fn read(&self, volume: VolumeId, range: Range<u32>) -> Pending<'_, Bytes> {
        if *self.reads_hang.lock() {
            return Box::pin(pending());
        }
        let synced = self.synced.lock().get(&(volume, range.start)).map(|bytes| bytes.to_vec());
        let bytes = Bytes::from(synced.unwrap_or(vec![0; range.len()]));
        Box::pin(ready(self.next_error.lock().take().map_or(Ok(bytes), |kind| Err(io::Error::from(kind)))))
    }

    fn occupied(&self, volume: VolumeId) -> Pending<'_, Vec<Range<u32>>> {
        let synced = self.synced.lock();
        let blocks = synced.iter().filter(|((other, _), _)| *other == volume);
        Box::pin(ready(Ok(blocks.map(|(&(_, offset), bytes)| offset..offset + bytes.len() as u32).collect())))
    }

    fn punch(&self, _: VolumeId, _: Vec<Range<u32>>) -> Pending<'_, ()> {
        unreachable!("no request frees anything")
    }

    fn delete(&self, _: VolumeId) -> Pending<'_, ()> {
        unreachable!("no request deletes anything")
    }

    fn room(&self) -> Pending<'_, Room> {
        Box::pin(ready(Ok(Room { free: 2 * RESERVE, size: 2 * RESERVE })))
    }
}

async fn start(disk: &Arc<Blocks>) -> Arc<Holder> {
    let (name, address, zone, machine) = ("store-1".into(), "here:1".into(), "".into(), "here".into());
    let identity = Identity::Store(NodeId(1));
    let settings = Settings {
        identity,
        seat: 0,
        incarnation: 0,
        name,
        address,
        zone,
        machine,
        host_id: 0,
        reserve: RESERVE,
        scrub_rest: SYNC,
        dead_after: SYNC,
    };
    Holder::open(disk.clone(), settings).await.unwrap()
}

fn volume(serial: u64) -> VolumeId {
    VolumeId { owner: PartitionId(1), serial, lock: SECRET.lock() }
}

fn block(offset: u32, bytes: &[u8]) -> BlockAt {
    BlockAt::new(offset, checksum(bytes), Bytes::copy_from_slice(bytes))
}

async fn put(holder: &Holder, serial: u64, block: BlockAt) -> Answer {
    holder
        .answer(
            Role::Worker,
            Ask::Put { holder: HERE, volume: volume(serial), secret: SECRET, blocks: vec![block] },
        )
        .await
}

async fn get(holder: &Holder, serial: u64, offset: u32, bytes: &[u8]) -> Answer {
    let (len, checksum) = (bytes.len() as u32, checksum(bytes));
    holder
        .answer(
            Role::Observer,
            Ask::Get {
                holder: HERE,
                volume: volume(serial),
                offset,
                len,
                checksum,
                piece: None,
                cached: None,
            },
        )
        .await
}

#[tokio::test(start_paused = true)]
async fn blocks_that_arrive_during_a_sync_share_the_next_and_repeats_wait_for_it() {
    let disk = Arc::<Blocks>::default();
    let (holder, began) = (start(&disk).await, Instant::now());
    let put_at = async |page: u32| {
        put(&holder, 1, block(page * 4096, b"bytes")).await.unwrap();
        assert!(disk.synced.lock().contains_key(&(volume(1), page * 4096)));
    };
    join_all([0, 0, 1, 2, 3, 1].map(put_at)).await;
    assert_eq!((*disk.syncs.lock(), began.elapsed()), (2, 2 * SYNC));
}

#[tokio::test(start_paused = true)]
async fn saved_bytes_are_never_written_over_even_after_a_restart() {
    let disk = Arc::<Blocks>::default();
    let (holder, saved) = (start(&disk).await, [1; 5000]);
    for (serial, page) in [(1, 0), (2, 1), (3, 2)] {
        put(&holder, serial, block(4096, &saved)).await.unwrap();
        assert_eq!(put(&holder, serial, block(page * 4096, &[2; 4097])).await, Err(Refusal::UploadExpired));
    }
    put(&holder, 4, block(4096, &saved)).await.unwrap();
    let holder = start(&disk).await;
    assert_eq!(put(&holder, 4, block(4096, b"other")).await, Err(Refusal::UploadExpired));
    for serial in 1..=4 {
        assert!(get(&holder, serial, 4096, &saved).await.unwrap() == saved[..]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_piece_is_cut_from_a_whole_block_on_request() {
    let (holder, bytes) = (start(&Arc::<Blocks>::default()).await, [[1; 50_000], [2; 50_000]].concat());
    put(&holder, 1, block(0, &bytes)).await.unwrap();
    let get = async |piece| {
        let (len, checksum, piece) = (bytes.len() as u32, checksum(&bytes), Some(piece));
        holder
            .answer(
                Role::Holder,
                Ask::Get { holder: HERE, volume: volume(1), offset: 0, len, checksum, piece, cached: None },
            )
            .await
    };
    for index in 0..=2 {
        let piece = get((2, index)).await.unwrap();
        assert!(piece.len() == 50_004 && piece[..50_000] == [index + 1; 50_000]);
    }
    for missing in [(2, 3), (0, 0), (1, 255)] {
        assert_eq!(get(missing).await, Err(VolumeMisuse::BadSpan.into()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_bad_request_is_refused_and_writes_nothing() {
    let disk = Arc::<Blocks>::default();
    let holder = start(&disk).await;
    let ask =
        |holder, secret| Ask::Put { holder, volume: volume(1), secret, blocks: vec![block(0, b"bytes")] };
    for role in [Role::Observer, Role::Holder] {
        assert!(matches!(holder.answer(role, ask(HERE, SECRET)).await, Err(Refusal::Forbidden { .. })));
    }
    assert_eq!(holder.answer(Role::Worker, ask(HolderId(2), SECRET)).await, Err(Refusal::WrongHolder));
    assert_eq!(
        holder.answer(Role::Worker, ask(HERE, Secret(6))).await,
        Err(VolumeMisuse::WrongSecret.into())
    );
    for bad in [
        block(1, b"misaligned"),
        block(0, b""),
        block(64 << 20, b"beyond"),
        block(0, &vec![1; (1 << 20) + 1]),
    ] {
        assert_eq!(put(&holder, 1, bad).await, Err(VolumeMisuse::BadSpan.into()));
    }
    let flipped = BlockAt { checksum: 1, ..block(0, b"bytes") };
    assert_eq!(put(&holder, 1, flipped).await, Err(Misuse::BlockChecksum.into()));
    assert_eq!(get(&holder, 1, u32::MAX, b"beyond").await, Err(VolumeMisuse::BadSpan.into()));
    assert_eq!(*disk.syncs.lock(), 0);
}

#[tokio::test(start_paused = true)]
async fn writers_together_leave_the_reserve_free_and_a_full_disk_takes_blocks_again_once_it_has_room() {
    let disk = Arc::<Blocks>::default();
    let holder = start(&disk).await;
    let answers = join_all([1, 2].map(|serial| put(&holder, serial, block(0, &vec![1; 600_000])))).await;
    assert!(matches!(&answers[..], [Ok(_), Err(Refusal::Full(why))] if why.contains("store-1")));
    *disk.next_error.lock() = Some(ErrorKind::StorageFull);
    assert!(matches!(put(&holder, 3, block(0, b"bytes")).await, Err(Refusal::Full(_))));
    put(&holder, 4, block(0, &vec![1; 600_000])).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn nothing_is_acknowledged_after_a_sync_has_failed() {
    let disk = Arc::<Blocks>::default();
    let holder = start(&disk).await;
    *disk.next_error.lock() = Some(ErrorKind::Other);
    let answers = join_all([1, 1, 2].map(|serial| put(&holder, serial, block(0, b"bytes")))).await;
    assert!(answers.iter().all(Result::is_err), "{answers:?}");
}

#[tokio::test(start_paused = true)]
async fn only_a_read_that_finds_other_bytes_denies_a_block() {
    let disk = Arc::<Blocks>::default();
    let holder = start(&disk).await;
    put(&holder, 1, block(0, b"bytes")).await.unwrap();
    *disk.next_error.lock() = Some(ErrorKind::ResourceBusy);
    assert_eq!(get(&holder, 1, 0, b"bytes").await, Err(Refusal::Mending));
    disk.synced.lock().insert((volume(1), 0), "bites".into());
    assert_eq!(get(&holder, 1, 0, b"bytes").await, Err(Refusal::NoBytes));
}

#[tokio::test(start_paused = true)]
async fn readers_share_a_block_only_while_it_is_on_its_way_and_fresh() {
    let disk = Arc::<Blocks>::default();
    let holder = start(&disk).await;
    let set = |bytes: &'static str| disk.synced.lock().insert((volume(1), 0), bytes.into());
    put(&holder, 1, block(0, b"bytes")).await.unwrap();
    let crowd = join_all((0..400).map(|_| get(&holder, 1, 0, b"bytes"))).await;
    let crowd = Vec::from_iter(crowd.into_iter().map(Result::unwrap));
    assert!(crowd.iter().all(|answer| answer == "bytes" && answer.as_ptr() == crowd[0].as_ptr()));
    assert_eq!(get(&holder, 1, 0, b"other").await, Err(Refusal::NoBytes));
    drop(crowd);
    set("bites");
    assert_eq!(get(&holder, 1, 0, b"bytes").await, Err(Refusal::NoBytes));

    set("bytes");
    let _stalled = get(&holder, 1, 0, b"bytes").await.unwrap();
    set("bites");
    sleep(Duration::from_secs(2)).await;
    assert_eq!(get(&holder, 1, 0, b"bytes").await, Err(Refusal::NoBytes));
}

#[tokio::test(start_paused = true)]
async fn a_holder_whose_disk_does_not_answer_reads_answers_no_roll_call_and_falls_silent() {
    let disk = Arc::<Blocks>::default();
    let holder = start(&disk).await;
    put(&holder, 1, block(0, b"bytes")).await.unwrap();
    let roll_call = || {
        let (volume, piece, cached) = (Place::nowhere(PartitionId::MAP, Place::ROLL_CALL).volume, None, None);
        holder.answer(
            Role::Admin,
            Ask::Get { holder: HERE, volume, offset: 0, len: 1, checksum: 0, piece, cached },
        )
    };
    assert_eq!(roll_call().await, Err(Refusal::Mending));
    *disk.reads_hang.lock() = true;
    let mut call = Box::pin(roll_call());
    assert!(timeout(Duration::from_secs(20), &mut call).await.is_err() && holder.disk_hangs());
}
