//! Naming the files whose bytes are damaged on every store. A store knows only their blocks, and SQL has the paths.

use super::{PATIENCE, PartitionView, Survey};
use std::time::Duration;
use tablestack_net::Access;
use tablestack_sql::client::{Client, Error, Piece};
use tokio::time::timeout;

/// A warning names so many files.
const NAMED: usize = 64;

impl Survey {
    /// Leaves the files unnamed if SQL does not answer soon.
    pub async fn name_lost_files(&mut self, access: &Access, patience: Duration) {
        let naming = async {
            for partition in self.partitions.iter_mut().filter(|partition| partition.lost_values > 0) {
                let query = format!("{} limit {NAMED}", partition.query_for_lost_files());
                partition.lost_files = first_column(access, &query).await?;
            }
            Ok::<_, Error>(())
        };
        let _ = timeout(patience.min(PATIENCE), naming).await;
    }
}

impl PartitionView {
    fn query_for_lost_files(&self) -> String {
        // Both numbers have 32 bits, and a size is at most a block's.
        let keys = self.some_lost.iter().map(|&(size, checksum)| u64::from(size) << 32 | u64::from(checksum));
        let (id, keys) = (self.partition_id, Vec::from_iter(keys.map(|key| key.to_string())).join(", "));
        let small = (!keys.is_empty()).then(|| format!(" or size * 4294967296 + checksum in ({keys})"));
        let small = small.unwrap_or_default();
        format!("select distinct path from blocks where partition_id = {id} and (lost{small}) order by path")
    }

    pub(super) fn warning_of_loss(&self) -> Option<String> {
        let (id, count) = (self.partition_id, self.lost_values);
        let which = match self.lost_files.join(", ") {
            _ if count == 0 => return None,
            files if files.is_empty() => {
                format!("those; for files, see `tablestack sql \"{}\"`", self.query_for_lost_files())
            }
            files if count > NAMED as u64 || self.lost_files.len() == NAMED => {
                format!("{files}, among others; replace or delete them")
            }
            files => format!("{files}; replace or delete them"),
        };
        Some(format!(
            "partition {id} has {count} damaged volumes, small files or messages, and no store has the bytes of {which}"
        ))
    }
}

async fn first_column(access: &Access, query: &str) -> Result<Vec<String>, Error> {
    let (mut client, mut values) = (Client::connect(access, PATIENCE).await?, Vec::new());
    client.send(query).await?;
    while let Some(piece) = client.next().await? {
        if let Piece::Row(row) = piece {
            values.extend(row.into_iter().next().flatten());
        }
    }
    Ok(values)
}
