//! Fencing off an export that is about to publish.
//!
//! An export *posts* its upload's [ticket](crate::outside::Upload::ticket) as a file of the cluster, of which a URL has at
//! most one. Only then does it check its copy for the last time. A later job's export begins after that job has replaced
//! the copy, and revokes the ticket that it finds. So the earlier export fails its check, has published, or never can.

use super::imports::Setback;
use crate::attempt::{Attempt, AttemptError};
use crate::outside::OutsideError;
use bytes::Bytes;
use tablestack_client::content::Blob;
use tablestack_protocol::files::{FileError, FileOp};
use tablestack_protocol::outside::Url;
use tablestack_protocol::{Inode, Path};

/// No server's name for an upload is longer.
const TICKET_BYTES: u64 = 4096;

pub struct Ticket {
    path: Path,
    inode: Inode,
    pub text: String,
}

impl Ticket {
    pub async fn find(attempt: &Attempt, url: &Url) -> Result<Option<Ticket>, Setback> {
        let path = url.ticket();
        let Some(node) = attempt.look_up(path.clone()).await.map_err(AttemptError::from)? else {
            return Ok(None);
        };
        let content =
            node.content.ok_or_else(|| AttemptError::Failed(format!("{path} is no file; remove it")))?;
        // Its bytes go when it is removed.
        let bytes = attempt.client().files().open_without_path(content).read(0..TICKET_BYTES).await;
        let bytes = bytes.map_err(|error| AttemptError::Hindered(format!("cannot read {path}: {error}")))?;
        Ok(Some(Ticket { path, inode: node.inode, text: String::from_utf8_lossy(&bytes).into() }))
    }

    pub async fn post(attempt: &Attempt, url: &Url, text: String) -> Result<Ticket, Setback> {
        let (path, mut blob) = (url.ticket(), Blob::default());
        let write = FileOp::Write { path: path.clone(), content: blob.add(text.as_bytes()), replace: false };
        let ops = vec![write, FileOp::Stat { path: path.clone() }];
        let node = match attempt.transact(ops, blob.into_bytes()).await {
            Err(error) if matches!(error.named(), Some(FileError::Exists(_))) => None,
            nodes => nodes.map_err(AttemptError::from)?.pop().flatten(),
        };
        Ok(Ticket { path, inode: node.ok_or_else(|| OutsideError::Changed(url.clone()))?.inode, text })
    }

    /// The attempt begins again if another export has revoked the ticket by then.
    pub async fn remove_by_commit(self, attempt: &mut Attempt) -> Result<(), AttemptError> {
        attempt.add_step(FileOp::Expect { path: self.path.clone(), inode: self.inode }).await?;
        attempt.delete(self.path).await
    }

    /// Leaves another that has taken its place.
    pub async fn remove(self, attempt: &Attempt) -> Result<(), AttemptError> {
        let expect = FileOp::Expect { path: self.path.clone(), inode: self.inode };
        let ops = vec![expect, FileOp::Delete { path: self.path, recursive: false }];
        match attempt.transact(ops, Bytes::new()).await {
            Err(error) if error.named::<FileError>().is_none() => Err(error.into()),
            _ => Ok(()),
        }
    }
}
