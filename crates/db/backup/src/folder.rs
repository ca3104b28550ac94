//! A backup's folder.
//!
//! ```text
//! lock                      empty
//! manifest                  the cluster's map, and each partition's index with its hash
//! partitions/P/N.index      where each page, blob and block of the partition is
//! partitions/P/N.pack       their bytes
//! ```
//!
//! A backup adds packs and indexes, replaces the manifest, and only then deletes what that does not need. So the folder
//! has the earlier backup, whole, until it has the later one.

use crate::error::{At, Error, Result};
use crate::packs::{self, Hash, PACK, Page, Value};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use tablestack_net::private;
use tablestack_wire::backup::Head;
use tablestack_wire::cluster::ClusterMap;
use tablestack_wire::{Format, PartitionId, Since, Time, codec};

pub const MANIFEST: &str = "manifest";
const PARTITIONS: &str = "partitions";
const LOCK: &str = "lock";
const INDEX: &str = "index";

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub map: ClusterMap,
    pub parts: BTreeMap<PartitionId, Part>,
    /// The cluster's name in its credentials.
    #[serde(with = "Since::<15>")]
    pub authority: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Part {
    pub head: Head,
    pub index: u32,
    pub hash: Hash,
    pub contents: Contents,
}

/// What a backup has, or one partition's part of it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Contents {
    pub taken_at: Time,
    pub page_bytes: u64,
    pub blob_bytes: u64,
    pub block_bytes: u64,
    /// The blobs and blocks that the cluster itself had lost.
    pub lost_values: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Index {
    /// The bootstrap of the cluster's history. In another, the same extents name other bytes.
    pub cluster: u64,
    pub pages: Vec<Page>,
    /// Both are in order of extent.
    pub blobs: Vec<Value>,
    pub blocks: Vec<Value>,
    /// Each volume's lock, by its serial number.
    pub locks: BTreeMap<u64, u64>,
}

impl Contents {
    pub fn bytes(&self) -> u64 {
        self.page_bytes + self.blob_bytes + self.block_bytes
    }
}

impl Manifest {
    pub fn contents(&self) -> Contents {
        self.parts.values().fold(Contents::default(), |sum, Part { contents, .. }| Contents {
            taken_at: sum.taken_at.max(contents.taken_at),
            page_bytes: sum.page_bytes + contents.page_bytes,
            blob_bytes: sum.blob_bytes + contents.blob_bytes,
            block_bytes: sum.block_bytes + contents.block_bytes,
            lost_values: sum.lost_values + contents.lost_values,
        })
    }
}

/// Whether a backup's folder can have a file at this path within it.
pub fn is_backups_file(path: &str) -> bool {
    let is_number = |text: &str| text.parse::<u32>().is_ok();
    match Vec::from_iter(path.strip_suffix(".draft").unwrap_or(path).split(['/', '.']))[..] {
        [LOCK | MANIFEST] => true,
        [PARTITIONS, partition, number, INDEX | PACK] => is_number(partition) && is_number(number),
        _ => false,
    }
}

pub fn cluster_of(map: &ClusterMap) -> u64 {
    map.history().map_or(0, |history| history.bootstrap)
}

impl Index {
    /// How much it uses of each pack.
    pub fn used_bytes(&self) -> BTreeMap<u32, u64> {
        let pages = self.pages.iter().map(|page| (page.location.pack, page.len));
        let values = self.blobs.iter().chain(&self.blocks).map(|it| (it.location.pack, it.extent.len));
        let mut used = BTreeMap::new();
        pages.chain(values).for_each(|(pack, len)| *used.entry(pack).or_default() += u64::from(len));
        used
    }
}

/// What the folder has of one partition as a backup begins.
pub struct Earlier {
    pub index: Index,
    /// The packs that are at least half used. What is live in the others is written anew, which frees them.
    pub dense: BTreeSet<u32>,
}

/// It is locked for as long as this lives.
pub struct Folder {
    path: PathBuf,
    _locks: (File, Option<File>),
}

impl Folder {
    pub fn for_reading(path: &Path) -> Result<Folder> {
        // A reader checks all that it reads, so it can do without a lock that is not to be had.
        let can_lock = |file: &File| !matches!(file.try_lock_shared(), Err(TryLockError::Error(_)));
        Folder::lock(path, File::open(path.join(LOCK)).ok().filter(can_lock), File::try_lock_shared)
    }

    /// Makes the folder if it is missing.
    pub fn for_writing(path: &Path) -> Result<Folder> {
        private::create_folder(path).at(path)?;
        let is_used = fs::read_dir(path).at(path)?.flatten().any(|entry| entry.file_name() != "lost+found");
        // Every backup begins by making this folder, so nobody else's files are ever taken for spare ones.
        let first = path.join(PARTITIONS).join(PartitionId::MAP.to_string());
        if is_used && !first.exists() {
            return Err(Error::ForeignFolder(path.into()));
        }
        private::create_folder(&first).at(&first)?;
        let lock = path.join(LOCK);
        Folder::lock(
            path,
            Some(File::options().append(true).create(true).open(&lock).at(&lock)?),
            File::try_lock,
        )
    }

    /// NFS passes only a file's lock on to its server. Release 0.2 knows only the lock on the folder itself.
    fn lock(path: &Path, file: Option<File>, take: fn(&File) -> Result<(), TryLockError>) -> Result<Folder> {
        let folder = File::open(path).at(path)?;
        match (take(&folder), file.as_ref().map(take)) {
            (Err(TryLockError::WouldBlock), _) | (_, Some(Err(TryLockError::WouldBlock))) => {
                Err(Error::InUse(path.into()))
            }
            (_, Some(Err(TryLockError::Error(cause)))) => Err(cause).at(&path.join(LOCK)),
            _ => Ok(Folder { path: path.into(), _locks: (folder, file) }),
        }
    }

    pub fn of(&self, partition: PartitionId) -> PathBuf {
        self.path.join(PARTITIONS).join(partition.to_string())
    }

    pub fn manifest(&self) -> Result<Manifest> {
        let path = self.path.join(MANIFEST);
        if path.try_exists().at(&path)? {
            Ok(read(&path)?.0)
        } else {
            Err(Error::Unfinished(self.path.clone()))
        }
    }

    pub fn write_manifest(&self, manifest: &Manifest) -> Result<()> {
        private::sync_folder(&self.path.join(PARTITIONS)).at(&self.path)?;
        write(&self.path.join(MANIFEST), manifest).map(drop)
    }

    pub fn index(&self, partition: PartitionId, part: &Part) -> Result<Index> {
        let path = packs::file(&self.of(partition), part.index, INDEX);
        let (index, hash) = read(&path)?;
        if hash == part.hash { Ok(index) } else { Err(Error::damaged(&path, "belongs to another backup")) }
    }

    pub fn write_index(&self, partition: PartitionId, number: u32, index: &Index) -> Result<Hash> {
        write(&packs::file(&self.of(partition), number, INDEX), index)
    }

    /// Whether the map partition's newest intact index is of this cluster. It speaks for a damaged manifest.
    pub fn is_of(&self, cluster: u64) -> Result<bool> {
        Ok(self.indexes(PartitionId::MAP)?.next().transpose()?.is_some_and(|index| index.cluster == cluster))
    }

    /// Those that are not damaged, the newest first.
    fn indexes(&self, partition: PartitionId) -> Result<impl Iterator<Item = Result<Index>>> {
        let files = packs::numbered(&self.of(partition))?.into_iter().rev().map(|(_, path)| path);
        let indexes = files.filter(|path| path.extension().is_some_and(|kind| kind == INDEX));
        let read = indexes.map(|path| read(&path).map(|(index, _)| index));
        Ok(read.filter(|index| !matches!(index, Err(Error::Damaged { .. }))))
    }

    /// What a new backup need not copy again. It comes from the newest index, even if that one's backup never finished.
    pub fn reusable(&self, partition: PartitionId, cluster: u64) -> Result<Earlier> {
        let folder = self.of(partition);
        let index = self.indexes(partition)?.find(|it| !it.as_ref().is_ok_and(|it| it.cluster != cluster));
        let index = index.transpose()?.unwrap_or_default();
        let mut dense = index.used_bytes();
        dense.retain(|&pack, used| {
            packs::file(&folder, pack, PACK).metadata().is_ok_and(|file| *used >= file.len() / 2)
        });
        Ok(Earlier { index, dense: dense.into_keys().collect() })
    }

    /// Deletes the packs after the partition's last index, and after `finished`. A backup that broke off has left them.
    pub fn drop_unindexed(&self, partition: PartitionId, finished: u32) -> Result<()> {
        let files = packs::numbered(&self.of(partition))?;
        let mut left = files.iter().rev().take_while(|(number, path)| {
            *number > finished && path.extension().is_none_or(|kind| kind != INDEX)
        });
        left.try_for_each(|(_, path)| fs::remove_file(path).at(path))
    }

    /// Deletes all that backups have added since the last one that finished.
    pub fn drop_unfinished(&self, partitions: impl IntoIterator<Item = PartitionId>) -> Result<()> {
        let parts = match self.manifest() {
            Err(Error::Unfinished(_)) => BTreeMap::new(),
            manifest => manifest?.parts,
        };
        partitions.into_iter().try_for_each(|partition| {
            let finished = parts.get(&partition).map_or(0, |part| part.index);
            self.keep_only(partition, |number| number <= finished)
        })
    }

    /// Deletes a partition's packs and indexes, but for those whose numbers are kept.
    pub fn keep_only(&self, partition: PartitionId, is_kept: impl Fn(u32) -> bool) -> Result<()> {
        let files = packs::numbered(&self.of(partition))?;
        let mut spare = files.iter().filter(|(number, _)| !is_kept(*number));
        spare.try_for_each(|(_, path)| fs::remove_file(path).at(path))
    }
}

/// Such a file has a hash, the format, and the value.
fn write(path: &Path, value: &impl Serialize) -> Result<Hash> {
    let mut bytes = Hash::default().to_vec();
    codec::encode_versioned_into(value, &mut bytes);
    let (head, rest) = bytes.split_at_mut(size_of::<Hash>());
    let hash = Hash::from(blake3::hash(rest));
    head.copy_from_slice(&hash);
    private::write(path, &bytes).at(path).map(|()| hash)
}

fn read<T: DeserializeOwned>(path: &Path) -> Result<(T, Hash)> {
    decode(path, &fs::read(path).map_err(|cause| Error::unreadable(path, cause))?)
}

pub fn decode<T: DeserializeOwned>(path: &Path, bytes: &[u8]) -> Result<(T, Hash)> {
    let intact = bytes.split_first_chunk().filter(|&(hash, rest): &(&Hash, _)| blake3::hash(rest) == *hash);
    let Some((&hash, rest @ &[format, ..])) = intact else {
        return Err(Error::damaged(path, "does not match its checksum"));
    };
    Format(format).check().map_err(|found| Error::OtherFormat(path.into(), found))?;
    Ok((codec::decode_versioned(rest).map_err(|_| Error::damaged(path, "cannot be decoded"))?, hash))
}
