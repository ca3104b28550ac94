//! What a scan yields in place of a block's bytes, and how that becomes the bytes.

use crate::error::{Error, Result};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tablestack_driver::Driver;
use tablestack_driver::content::Blocks;
use tablestack_wire::content::{Extent, Striped, has_checksum};
use tablestack_wire::limits::BLOCK_BYTES;
use tablestack_wire::{PartitionId, Refusal, Time, UploadId, codec};

#[derive(Serialize, Deserialize)]
pub struct Whereabouts {
    pub inode: u64,
    pub partition: PartitionId,
    pub extent: Extent,
    /// For a large file: its upload, and the block's number.
    pub block: Option<(UploadId, u64)>,
}

impl Whereabouts {
    pub fn text(&self) -> String {
        hex(&codec::encode(self))
    }

    /// Returns the bytes as SQL shows them.
    pub(crate) async fn fetch(text: &str, driver: &Driver) -> Result<String> {
        let byte = |at| u8::from_str_radix(text.get(at..at + 2)?, 16).ok();
        let encoded = Vec::from_iter((2..text.len()).step_by(2).map_while(byte));
        let Whereabouts { inode, partition, extent, block } =
            codec::decode(&encoded).map_err(Error::execution)?;
        let fetched = match block {
            None => driver.fetch(partition, &[extent]).await.map(|mut all| all.swap_remove(0)),
            Some((upload, number)) => {
                let size = number * BLOCK_BYTES as u64 + u64::from(extent.len);
                let striped = Striped {
                    upload,
                    linked_at: Time::default(),
                    size,
                    stripes: vec![partition],
                    hint: None,
                };
                Blocks::new(driver, Arc::new(striped)).read(number).await
            }
        };
        match fetched {
            Ok(bytes) if has_checksum(&bytes, extent.checksum) => Ok(hex(&bytes)),
            Ok(_) | Err(tablestack_driver::Error::Refused(Refusal::NoBytes)) => {
                Err(Error::execution(format!(
                    "the file with the inode {inode} is damaged, or was deleted or changed after the query began"
                )))
            }
            Err(error) => Err(error.into()),
        }
    }
}

fn hex(bytes: &[u8]) -> String {
    let digit = |half: u8| half + if half < 10 { b'0' } else { b'a' - 10 };
    let mut text = Vec::with_capacity(2 + 2 * bytes.len());
    text.extend(b"\\x");
    text.extend(bytes.iter().flat_map(|byte| [digit(byte >> 4), digit(byte & 15)]));
    String::from_utf8(text).expect("digits are text")
}
