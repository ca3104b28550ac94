//! The files that a function reads: those that its task has named, and those that it opens as it goes.
//!
//! Its submitter could have named any file, so opening one gives a function no new right.

use crate::attempt::{Attempt, AttemptError};
use bytes::Bytes;
use futures::TryStreamExt;
use tablestack_client::Error;
use tablestack_protocol::exchange::Input;
use tablestack_protocol::files::{FileError, Node};
use tablestack_protocol::interpreter::{Look, Looked, Seen};
use tablestack_protocol::{Name, Path, codec};

/// The most files that one attempt may open, and the most names in one of its listings.
const MOST_NAMES: usize = 1 << 20;

/// The files that have been opened. Their numbers follow those of the task's reads.
#[derive(Default)]
pub struct Opened(Vec<(Path, Input)>);

impl Opened {
    pub fn get<'a>(&'a self, attempt: &'a Attempt, number: usize) -> Option<&'a Input> {
        let named = &attempt.assignment.inputs;
        named.get(number).or_else(|| Some(&self.0.get(number - named.len())?.1))
    }

    /// A file that was opened may have been replaced since. The task then runs again, as it would for one of its reads.
    pub async fn explain(&self, attempt: &Attempt, number: usize, error: Error) -> AttemptError {
        let position = number.checked_sub(attempt.assignment.inputs.len());
        let Some((path, input)) = position.and_then(|position| self.0.get(position)) else {
            return AttemptError::of_reading(error, format_args!("number {} of its reads", number + 1));
        };
        match attempt.client().hasty().files().stat(path).await {
            Ok(node) if node.content.as_ref() == Some(&input.content) => {
                AttemptError::of_reading(error, path)
            }
            Err(outage) if outage.named::<FileError>().is_none() => outage.into(),
            _ => AttemptError::Hindered(format!("{path} has changed while it was being read")),
        }
    }

    /// Returns the encoded answer. An outage ends the attempt, since a function might take an error for a missing file.
    pub async fn look(&mut self, attempt: &Attempt, path: Path, look: Look) -> Result<Bytes, AttemptError> {
        let (client, number) = (attempt.client(), attempt.assignment.inputs.len() + self.0.len());
        let seen = |name, node: &Node| Seen {
            name,
            size: node.content.as_ref().map(|content| content.size()),
            inode: node.inode,
            time: node.created_at,
        };
        let found = async {
            let mut all = Vec::new();
            if let Look::Within = look {
                let mut entries = std::pin::pin!(client.files().list(&path).await?);
                while let Some(entry) = entries.try_next().await?.filter(|_| all.len() <= MOST_NAMES) {
                    all.push(seen(entry.name, &entry.node));
                }
                return Ok(all);
            }
            let node = client.files().stat(&path).await?;
            all.push(seen(Name::default(), &node));
            if let Look::Open = look {
                let content = node.into_bytes(path.as_str()).map_err(Error::refused)?;
                self.0.push((path.clone(), Input { content, bytes: None }));
            }
            Ok::<_, Error>(all)
        };
        let answer: Looked = match found.await {
            Ok(all) if all.len().max(number) > MOST_NAMES => {
                let why = format!("at {path}, it has opened or listed more than {MOST_NAMES} files");
                return Err(AttemptError::Failed(why));
            }
            Ok(all) => Ok((number as u32, all)),
            Err(error) => Err(error.named().ok_or(error)?),
        };
        Ok(codec::encode(&answer))
    }
}
