//! Power cuts on ext4 without a journal, where a hole that is not synced can cost a file its other bytes.

use crate::disk::segments::{Segments, Span};
use crate::disk::{VolumeFiles, path_of};
use bytes::Bytes;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use tablestack_holder::Disk as _;
use tablestack_wire::PartitionId;
use tablestack_wire::content::{Address, Segment};
use tablestack_wire::volumes::VolumeId;
use tempfile::TempDir;

const BLOCK: u32 = 8192;
/// Every second one is freed. That leaves more extents than an inode has room for.
const BLOCKS: u32 = 21;

/// A file system in a mount namespace of its own, which lasts as long as its keeper's input is open.
struct Disk {
    keeper: Child,
    folder: TempDir,
}

impl Disk {
    fn new() -> Option<Disk> {
        let folder = tempfile::tempdir().unwrap();
        let script = "cd $0; mkdir point; truncate -s 32M image; mkfs.ext4 -q -b 4096 -O ^has_journal image
            mount -o loop image point; echo mounted; read _";
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-ec", script]).arg(folder.path());
        let mut disk =
            Disk { keeper: command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap(), folder };
        if BufReader::new(disk.keeper.stdout.take().unwrap()).lines().next().is_some() {
            return Some(disk);
        }
        let line = format!("NOT TESTED: {} needs root\n", std::thread::current().name().unwrap());
        std::io::stderr().write_all(line.as_bytes()).unwrap();
        if let Some(list) = std::env::var_os("UNTESTED") {
            File::options().append(true).open(list).unwrap().write_all(line.as_bytes()).unwrap();
        }
        None
    }

    fn root(&self) -> PathBuf {
        format!("/proc/{}/root{}/point", self.keeper.id(), self.folder.path().display()).into()
    }

    fn sync(&self) {
        rustix::fs::syncfs(File::open(self.root()).unwrap()).unwrap();
    }

    /// A file's bytes after a power cut and the repair that follows. The cut comes after another file has been synced,
    /// whose inode is in the same block.
    fn read_after_cut(&self, path: &Path) -> Vec<u8> {
        let mut neighbour = File::create(path.with_file_name("neighbour")).unwrap();
        neighbour.write_all(b"synced").and_then(|()| neighbour.sync_all()).unwrap();
        let copy = self.folder.path().join("copy");
        fs::copy(self.folder.path().join("image"), &copy).unwrap();
        Command::new("e2fsck").arg("-fy").arg(&copy).output().unwrap();
        let request = format!("cat /{}", path.strip_prefix(self.root()).unwrap().display());
        Command::new("debugfs").args(["-R", &request]).arg(&copy).output().unwrap().stdout
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        let _ = self.keeper.wait();
    }
}

fn content() -> Vec<u8> {
    (0..BLOCKS * BLOCK).map(|at| (at % 251 + 1) as u8).collect()
}

fn assert_even_blocks_are_kept(found: &[u8]) {
    let even = |bytes: &[u8]| Vec::from_iter(bytes.chunks(BLOCK as usize).step_by(2).flatten().copied());
    assert!(even(found) == even(&content()), "blocks that were not freed are lost");
}

#[tokio::test]
async fn a_volumes_other_blocks_outlive_a_power_cut_after_some_were_freed() {
    let Some(disk) = Disk::new() else { return };
    let volume = VolumeId { owner: PartitionId(1), serial: 7, lock: 9 };
    let files = VolumeFiles::open(&disk.root()).unwrap();
    files.save(volume, vec![(0, Bytes::from(content()))]).await.unwrap();
    disk.sync();
    files
        .punch(volume, (1..BLOCKS).step_by(2).map(|it| it * BLOCK..(it + 1) * BLOCK).collect())
        .await
        .unwrap();
    assert_even_blocks_are_kept(&disk.read_after_cut(&path_of(&disk.root(), volume)));
}

#[test]
fn a_segments_other_blobs_outlive_a_power_cut_after_some_were_freed() {
    let Some(disk) = Disk::new() else { return };
    let (segments, segment) = (Segments::open(disk.root().join("blobs"), 4).unwrap(), Segment::default());
    segments.write(Address { segment, offset: 0 }, &content()).unwrap();
    disk.sync();
    let span = |number| Span { address: Address { segment, offset: number * BLOCK }, len: BLOCK };
    segments.release_in(segment, None, &Vec::from_iter((0..BLOCKS).step_by(2).map(span))).unwrap();
    assert_even_blocks_are_kept(&disk.read_after_cut(&segments.path(segment, "segment")));
}
