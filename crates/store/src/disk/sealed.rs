//! Small files that are replaced whole: a checksum, the format version, and one encoded value.

use crate::error::{At, Result, StoreError};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::path::Path;
use std::{fs, io};
use tablestack_net::private;
use tablestack_protocol::{FORMAT_VERSION, codec};

pub fn write<T: Serialize>(path: &Path, value: &T) -> Result<()> {
    let mut bytes = vec![0; 4];
    bytes.extend(FORMAT_VERSION.to_le_bytes());
    codec::encode_into(value, &mut bytes);
    let checksum = codec::checksum(&bytes[4..]);
    bytes[..4].copy_from_slice(&checksum.to_le_bytes());
    private::write(path, &bytes).at(path)
}

pub fn read<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        bytes => bytes.at(path)?,
    };
    let (version, value) = split_number(&bytes)
        .filter(|&(checksum, rest)| checksum == codec::checksum(rest))
        .and_then(|(_, rest)| split_number(rest))
        .ok_or_else(|| StoreError::damaged(path, "it does not match its checksum"))?;
    if version != FORMAT_VERSION {
        return Err(StoreError::OtherFormat { path: path.into(), found: version });
    }
    codec::decode(value).map(Some).map_err(|error| StoreError::damaged(path, error))
}

fn split_number(bytes: &[u8]) -> Option<(u32, &[u8])> {
    bytes.split_first_chunk().map(|(number, rest)| (u32::from_le_bytes(*number), rest))
}
