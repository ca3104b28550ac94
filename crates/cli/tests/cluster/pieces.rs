//! Many bytes on a work partition's blob log. A large file would go to the holders, so these are folders of small files.

use crate::harness::Cluster;
use futures::future::try_join_all;
use tablestack_protocol::PartitionId;
use tablestack_protocol::content::{NewContent, checksum};
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::limits::{CALL_BYTES, MAX_BLOB_CONTENT_BYTES};

/// The first work partition, which has the bytes of all pieces.
pub const WORK: usize = 1;
pub const PIECE_BYTES: usize = MAX_BLOB_CONTENT_BYTES;

impl Cluster {
    /// Saves the bytes as `FOLDER/0`, `FOLDER/1` and so on, in place of any such files.
    pub fn put_pieces(&self, folder: &str, bytes: &[u8]) {
        self.with_client(async |client| {
            for (blob, first) in bytes.chunks(CALL_BYTES).zip((0..).step_by(CALL_BYTES / PIECE_BYTES)) {
                let write = |(position, piece): (usize, &[u8])| {
                    let (offset, len) = ((position * PIECE_BYTES) as u32, piece.len() as u32);
                    let content = NewContent::InBlob { offset, len, checksum: checksum(piece) };
                    let path = format!("{folder}/{}", first + position).parse().unwrap();
                    FileOp::Write { path, content, replace: true }
                };
                let ops = blob.chunks(PIECE_BYTES).enumerate().map(write).collect();
                client.call_with(PartitionId(WORK as u16), Transact { ops }, blob.to_vec().into()).await?;
            }
            Ok(())
        })
    }

    pub fn has_pieces(&self, folder: &str, bytes: &[u8]) -> bool {
        self.with_client(async |client| {
            let read =
                async |number| client.files().read(&format!("{folder}/{number}").parse().unwrap()).await;
            Ok(try_join_all((0..bytes.len().div_ceil(PIECE_BYTES)).map(read)).await?.concat() == bytes)
        })
    }

    pub fn remove_pieces(&self, folder: &str) {
        self.run(&["fs", "rm", folder, "--recursive"]).ok();
    }
}
