//! Small files that are replaced atomically. Each holds a checksum, the format version, and one encoded value.

use super::bad_pages;
use crate::error::{At, Result, StoreError, is_unreadable};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::path::Path;
use std::{fs, io};
use tablestack_net::private;
use tablestack_wire::{Format, codec};

pub fn write<T: Serialize>(path: &Path, value: &T) -> Result<()> {
    let mut bytes = vec![0; 4];
    codec::encode_versioned_into(value, &mut bytes);
    let checksum = codec::checksum(&bytes[4..]);
    bytes[..4].copy_from_slice(&checksum.to_le_bytes());
    private::write(path, &bytes).at(path)
}

pub fn read<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let Some((format, value)) = open(path)? else { return Ok(None) };
    format.during(|| codec::decode(&value)).map(Some).map_err(|error| StoreError::damaged(path, error))
}

/// Reads a file, and writes it again if its format is older. The release that wrote it will then refuse it.
pub fn upgrade<T: Serialize + DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let is_older = open(path)?.is_some_and(|(format, _)| format < Format::agreed());
    let value = read(path)?;
    if let Some(value) = value.as_ref().filter(|_| is_older) {
        write(path, value)?;
    }
    Ok(value)
}

/// Writes a file again if it is damaged or missing.
pub fn mend<T: Serialize>(path: &Path, value: &T) -> Result<()> {
    let damage = match open(path) {
        Ok(Some(_)) => return Ok(()),
        Ok(None) => StoreError::damaged(path, "it is missing"),
        Err(error) if error.is_damage() => error,
        Err(error) => return Err(error),
    };
    tracing::error!("{damage}; writing it again");
    write(path, value)
}

/// The format of a file. Any fault but a format that is too new is left for the file's reader to find.
pub fn format_of(path: &Path) -> Result<Option<Format>> {
    match open(path) {
        Err(error @ StoreError::OtherFormat { .. }) => Err(error),
        opened => Ok(opened.ok().flatten().map(|(format, _)| format)),
    }
}

/// Returns the file's format and its encoded value. No file is too old here: the map, for one, is written only when it
/// changes, and so can be much older than its folder.
fn open(path: &Path) -> Result<Option<(Format, Vec<u8>)>> {
    let bytes = match bad_pages::insist(path, || fs::read(path)).at(path)? {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        Err(error) if is_unreadable(&error) => return Err(StoreError::damaged(path, error)),
        bytes => bytes.at(path)?,
    };
    let (&format, value) = bytes
        .split_first_chunk()
        .filter(|&(checksum, rest)| u32::from_le_bytes(*checksum) == codec::checksum(rest))
        .and_then(|(_, rest)| rest.split_first())
        .ok_or_else(|| StoreError::damaged(path, "it does not match its checksum"))?;
    StoreError::check_format(path, Format(format).max(Format::OLDEST))?;
    Ok(Some((Format(format), value.into())))
}
