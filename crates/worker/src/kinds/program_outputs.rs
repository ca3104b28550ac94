//! Saving the files and folders that a program has left. All of them appear in the transaction that records its result.

use super::copies::{self, Displaced};
use super::imports::KeptInputs;
use super::recipe::Product;
use crate::attempt::{Attempt, AttemptError};
use crate::sandbox::{FOLDER_ITEMS, Sandbox};
use blake3::{Hash, Hasher};
use bytes::Bytes;
use futures::{TryStreamExt, stream};
use tablestack_protocol::Path;
use tablestack_protocol::files::FileOp;
use tablestack_protocol::limits::BLOCK_BYTES;
use tablestack_protocol::outside::is_copy;

/// A folder with more outputs than this stays for a while. Unless its task has asked for the disk that it takes, the next
/// program must then wait, or the two might fill the disk together.
const BRIEF_BYTES: u64 = 16 << 20;

/// The outputs are on their way, and the next program runs, while this one's end may still be a signal's doing.
pub async fn save(
    attempt: &mut Attempt,
    sandbox: &mut dyn Sandbox,
    outputs: Vec<(String, Path)>,
    kept: &KeptInputs,
) -> Result<(Vec<Product>, Displaced), AttemptError> {
    let products = save_all(attempt, sandbox, outputs, kept).await;
    sandbox.confirm().await?;
    products
}

async fn save_all(
    attempt: &mut Attempt,
    sandbox: &mut dyn Sandbox,
    outputs: Vec<(String, Path)>,
    kept: &KeptInputs,
) -> Result<(Vec<Product>, Displaced), AttemptError> {
    let mut items = Vec::with_capacity(outputs.len());
    for (name, path) in outputs {
        let is_folder = name.ends_with('/');
        let within = if is_folder { list(sandbox, &name, &path).await? } else { Vec::new() };
        items.push((name, path, false));
        items.extend(within.into_iter().map(|(name, path)| (name, path, true)));
    }
    // A missing output is found before any is uploaded.
    let mut sizes = Vec::with_capacity(items.len());
    for (name, ..) in &items {
        sizes.push(if name.ends_with('/') { 0 } else { sandbox.size(name).await? });
    }
    kept.require_spared(items.iter().map(|(_, path, _)| path))?;
    let has_claims = copies::has_claims();
    let displaced = Box::pin(copies::make_way(attempt, &items, has_claims)).await?;
    attempt.make_room(sizes.iter().copied()).await;
    let has_own_disk = attempt.assignment.needs.amounts.disk_mb > 0;
    if has_own_disk || sizes.iter().fold(0, |sum: u64, &size| sum.saturating_add(size)) <= BRIEF_BYTES {
        attempt.vacate();
    }
    let mut products = Vec::with_capacity(items.len());
    for ((name, path, is_in_folder), size) in items.into_iter().zip(sizes) {
        let mut hash = None;
        match name.ends_with('/') {
            false => hash = Some(save_file(attempt, sandbox, &name, path.clone(), size).await?.into()),
            true => {
                let existing_ok = has_claims && is_copy(&path);
                attempt.add_step(FileOp::MakeDirectory { path: path.clone(), existing_ok }).await?
            }
        }
        products.push(Product { name, path, is_in_folder, hash });
    }
    Ok((products, displaced))
}

/// The name and the path of everything in an output folder.
async fn list(
    sandbox: &mut dyn Sandbox,
    folder: &str,
    path: &Path,
) -> Result<Vec<(String, Path)>, AttemptError> {
    let mut items = Vec::new();
    while items.len() <= FOLDER_ITEMS {
        let page = sandbox.list(folder, items.is_empty()).await?;
        if page.is_empty() {
            items.sort_unstable_by(|(one, _): &(String, Path), (other, _)| one.cmp(other));
            return Ok(items);
        }
        for suffix in page {
            let name = format!("{folder}{suffix}");
            match format!("{path}/{}", suffix.trim_end_matches('/')).parse() {
                Ok(path) => items.push((name, path)),
                Err(error) => {
                    return Err(AttemptError::Failed(format!("cannot save the output {name:?}: {error}")));
                }
            }
        }
    }
    Err(AttemptError::Failed(format!(
        "the output {folder:?} holds more than {FOLDER_ITEMS} files and folders"
    )))
}

async fn save_file(
    attempt: &mut Attempt,
    sandbox: &mut dyn Sandbox,
    name: &str,
    path: Path,
    size: u64,
) -> Result<Hash, AttemptError> {
    let mut file = Hasher::new();
    let blocks = stream::try_unfold((sandbox, 0), |(sandbox, offset)| async move {
        let len = (size - offset).min(BLOCK_BYTES as u64);
        if len == 0 {
            return Ok(None);
        }
        Ok::<_, AttemptError>(Some((
            sandbox.read(name, offset, len as usize).await?,
            (sandbox, offset + len),
        )))
    });
    let blocks = blocks.inspect_ok(|bytes: &Bytes| _ = file.update(bytes));
    attempt.write_blocks(path, size, Box::pin(blocks), false).await?;
    Ok(file.finalize())
}
