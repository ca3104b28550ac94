//! A holder's files, on whatever file system the tests have.

use crate::disk::{VolumeFiles, path_of};
use bytes::Bytes;
use tablestack_holder::Disk;
use tablestack_wire::PartitionId;
use tablestack_wire::volumes::VolumeId;

const MIB: u32 = 1 << 20;
const VOLUME: VolumeId = VolumeId { owner: PartitionId(1), serial: 7, lock: 9 };

fn block(offset: u32, len: u32) -> (u32, Bytes) {
    (offset, (0..len).map(|at| ((offset + at) % 251 + 1) as u8).collect())
}

async fn has(files: &VolumeFiles, volume: VolumeId, (offset, bytes): &(u32, Bytes)) -> bool {
    files.read(volume, *offset..offset + bytes.len() as u32).await.unwrap() == bytes
}

#[tokio::test]
async fn blocks_are_read_as_they_were_saved_until_they_are_freed() {
    let data = tempfile::tempdir().unwrap();
    let files = VolumeFiles::open(data.path()).unwrap();
    // Neighbours that share a write, one that must not, and a gap.
    let blocks = [(0, 1), (4096, 5000), (12_288, MIB), (12_288 + MIB, MIB), (8 * MIB, 4096)]
        .map(|(at, len)| block(at, len));
    files.save(VOLUME, blocks.to_vec()).await.unwrap();
    files.punch(VOLUME, vec![4096..12_288, 9 * MIB..10 * MIB]).await.unwrap();
    for block in &blocks {
        assert_eq!(has(&files, VOLUME, block).await, block.0 != 4096);
    }
    let parts = [0..4096, 12_288..12_288 + 2 * MIB, 8 * MIB..8 * MIB + 4096];
    assert_eq!(files.occupied(VOLUME).await.unwrap(), parts);
    assert!(files.read(VOLUME, 9 * MIB + 1..9 * MIB + 9).await.unwrap() == [0; 8][..]);

    std::fs::write(path_of(data.path(), VOLUME).with_file_name("notes"), "no volume").unwrap();
    assert!(matches!(files.list().await.unwrap()[..], [(VOLUME, bytes)] if bytes > u64::from(2 * MIB)));
    for _ in 0..2 {
        files.delete(VOLUME).await.unwrap();
    }
    assert!(files.occupied(VOLUME).await.unwrap().is_empty() && !has(&files, VOLUME, &blocks[0]).await);
}

#[tokio::test]
async fn neighbours_are_saved_together_wherever_they_lie_in_memory() {
    let data = tempfile::tempdir().unwrap();
    let (files, memory) = (VolumeFiles::open(data.path()).unwrap(), block(0, MIB).1);
    let (page, mut end) = (memory.as_ptr().align_offset(4096), 0);
    let blocks = Vec::from_iter((0..100).map(|number: usize| {
        let (start, len) = (page + number * 4096 + number % 2, [1, 4096, 4097, 20_000, 16_384][number % 5]);
        let offset = end;
        end += (len as u32).next_multiple_of(4096);
        (offset, memory.slice(start..start + len))
    }));
    files.save(VOLUME, blocks.clone()).await.unwrap();
    for block in &blocks {
        assert!(has(&files, VOLUME, block).await);
    }
}

#[tokio::test]
async fn a_block_of_format_11_spares_the_neighbours_with_which_it_shares_pages() {
    let data = tempfile::tempdir().unwrap();
    let (files, volume) = (VolumeFiles::open(data.path()).unwrap(), VolumeId { lock: 0, ..VOLUME });
    let blocks = [block(0, 100), block(5100, 77), block(100, 5000)];
    for block in &blocks {
        files.save(volume, vec![block.clone()]).await.unwrap();
    }
    for block in &blocks {
        assert!(has(&files, volume, block).await);
    }
}

#[tokio::test]
async fn pieces_with_holes_between_them_are_saved_together() {
    let data = tempfile::tempdir().unwrap();
    let files = VolumeFiles::open(data.path()).unwrap();
    let piece = |number: u32| block(number * 65_536, [16_388, 1, 4096][number as usize % 3]);
    // More than the ring takes at once. The second save lies within the first, and must not shorten the file.
    for odd in [1, 0] {
        files.save(VOLUME, (0..100).map(|number| piece(2 * number + odd)).collect()).await.unwrap();
    }
    for number in 0..200 {
        assert!(has(&files, VOLUME, &piece(number)).await);
    }
    let pages = (0..200).map(piece).map(|(at, bytes)| at..at + (bytes.len() as u32).next_multiple_of(4096));
    assert_eq!(files.occupied(VOLUME).await.unwrap(), Vec::from_iter(pages));
}

#[tokio::test]
async fn a_block_goes_into_the_file_that_has_the_volumes_name_now() {
    let data = tempfile::tempdir().unwrap();
    let (files, path) = (VolumeFiles::open(data.path()).unwrap(), path_of(data.path(), VOLUME));
    files.save(VOLUME, vec![block(0, 10)]).await.unwrap();
    std::fs::remove_file(&path).unwrap();
    files.save(VOLUME, vec![block(4096, 10)]).await.unwrap();
    assert!(has(&files, VOLUME, &block(4096, 10)).await);

    std::fs::rename(&path, data.path().join("moved")).unwrap();
    std::fs::copy(data.path().join("moved"), &path).unwrap();
    files.save(VOLUME, vec![block(8192, 10)]).await.unwrap();
    assert!(has(&files, VOLUME, &block(8192, 10)).await);
}

#[tokio::test]
async fn a_deleted_volume_is_not_kept_open() {
    let data = tempfile::tempdir().unwrap();
    let files = VolumeFiles::open(data.path()).unwrap();
    let open = || {
        let links =
            std::fs::read_dir("/proc/self/fd").unwrap().flatten().flat_map(|it| it.path().read_link());
        let (folder, name) = (data.path().canonicalize().unwrap(), VOLUME.to_string());
        links.filter(|it| it.starts_with(&folder) && it.to_string_lossy().contains(&name)).count()
    };
    files.save(VOLUME, vec![block(0, 10)]).await.unwrap();
    assert_eq!(open(), 1);
    files.delete(VOLUME).await.unwrap();
    assert_eq!(open(), 0);
}
