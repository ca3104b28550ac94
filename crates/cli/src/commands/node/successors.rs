//! Keeps the access file current that is used to remove stores. It then finds the cluster without them, and they cannot
//! mislead it if they boot from old disks.

use crate::Global;
use serde::Deserialize;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use tablestack_client::discovery::check_map;
use tablestack_protocol::Name;
use tablestack_protocol::cluster::ClusterMap;

#[derive(Deserialize)]
struct Listing {
    stores: toml::Spanned<Vec<Name>>,
}

/// Adds the members of `map` to the file, if it lists a removed store.
pub fn list_in_access_file(global: &Global, map: &ClusterMap) -> anyhow::Result<()> {
    let path = global.access_file()?;
    let mut text = tablestack_text::read(&path)?;
    let stores = toml::from_str::<Listing>(&text)?.stores;
    let (span, mut listed) = (stores.span(), stores.into_inner());
    let is_outdated =
        map.stores.iter().any(|(&node, store)| map.is_removed(node) && listed.contains(&store.address));
    // A file that has other names for the stores may not reach them by the map's.
    let has_other_names = check_map(map, &listed, |_| false).is_err();
    let members = map.members().map(|(_, store)| store.address.clone());
    let missing = Vec::from_iter(members.filter(|address| !listed.contains(address)));
    if !is_outdated || has_other_names || missing.is_empty() {
        return Ok(());
    }
    listed.extend(missing);
    text.replace_range(span, &toml::Value::try_from(listed)?.to_string());
    Ok(overwrite(&path, text)?)
}

/// A worker hides a credential by its inode, so running programs could read a new file that took its name.
/// The file grows first, by blank lines, so that a crash cannot cut off its end.
fn overwrite(path: &Path, text: String) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    let (old_len, mut bytes) = (file.metadata()?.len() as usize, text.into_bytes());
    bytes.resize(bytes.len().max(old_len), b'\n');
    file.write_all_at(&vec![b'\n'; bytes.len() - old_len], old_len as u64)?;
    file.sync_all()?;
    file.write_all_at(&bytes, 0)?;
    file.sync_all()
}
