//! Keeps the access file current that is used to remove stores. It then finds the cluster without them, and they cannot
//! mislead it if they boot from old disks.

use crate::Global;
use serde::Deserialize;
use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, chown};
use tablestack_client::discovery::check_map;
use tablestack_net::private;
use tablestack_protocol::Name;
use tablestack_protocol::cluster::ClusterMap;

#[derive(Deserialize)]
struct Listing {
    stores: toml::Spanned<Vec<Name>>,
}

/// Adds the members of `map` to the file, if it lists a removed store.
pub fn list_in_access_file(global: &Global, map: &ClusterMap) -> anyhow::Result<()> {
    let path = global.access_file()?.canonicalize()?;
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
    let before = File::options().write(true).open(&path)?.metadata()?;
    let give_back = || chown(&path, Some(before.uid()), Some(before.gid()));
    // Whoever may not do that must not replace the file.
    give_back()?;
    private::write(&path, text.as_bytes())?;
    give_back()?;
    Ok(fs::set_permissions(&path, before.permissions())?)
}
