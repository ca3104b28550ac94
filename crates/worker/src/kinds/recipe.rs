//! A program's recipe: all that is known to decide its outputs. Together with those outputs, it gives their seal.

use super::derived::hasher_of;
use super::program_inputs::Input;
use crate::attempt::{Attempt, AttemptError};
use blake3::Hasher;
use std::collections::BTreeSet;
use tablestack_protocol::exchange::Assignment;
use tablestack_protocol::files::FileOp;
use tablestack_protocol::growing::is_made_up;
use tablestack_protocol::outside::Url;
use tablestack_protocol::programs::Command;
use tablestack_protocol::seals::{Imprint, Seal, SealedResult};
use tablestack_protocol::{Name, Path, codec};

/// An output, or something in an output folder.
pub struct Product {
    /// Its name in the task's folder. A folder's ends in `/`.
    pub name: String,
    pub path: Path,
    pub is_in_folder: bool,
    /// A folder has none.
    pub hash: Option<[u8; 32]>,
}

impl Product {
    /// `imprint` is what all the products of its task have in common.
    pub async fn seal(&self, attempt: &mut Attempt, imprint: Imprint) -> Result<(), AttemptError> {
        let imprint = Box::new(Imprint { hash: self.hash, ..imprint });
        attempt.add_step(FileOp::Seal { path: self.path.clone(), imprint }).await
    }
}

pub struct Recipe(Hasher);

impl Recipe {
    /// Limits on time and memory are left out, since they decide only whether there are outputs.
    pub fn new(task: &Assignment, command: &Command, inputs: &[Input]) -> Recipe {
        let Command { argv, env, leftovers, timeout: _ } = command;
        let id = lasting_id(task);
        // Messages carry no seal, so nothing is known of their senders.
        let senders = (task.messages > 0).then(|| Seal::only_in(task.job));
        let needs = (task.slots, &task.needs.amounts.resources, &task.needs.labels);
        let mut hasher = Hasher::new();
        hasher.update(&codec::encode(&(
            id,
            argv,
            env,
            leftovers,
            needs,
            &task.lineage,
            senders,
            inputs.len(),
        )));
        for input in inputs {
            hasher.update(&codec::encode(&(&input.name, input.version())));
        }
        Recipe(hasher)
    }

    /// `executable` is the hash of the file that is run, unless that is an input.
    pub fn run_by(&self, executable: Option<[u8; 32]>) -> Recipe {
        let mut hasher = self.0.clone();
        executable.inspect(|hash| _ = hasher.update(hash));
        Recipe(hasher)
    }

    /// The task's result, as `docs/programs.md` defines it, and its seal. The `products` are in bytewise order of names.
    pub fn conclude(&self, id: &str, products: &[Product]) -> SealedResult {
        let (mut result, mut seal) = (hasher_of(id), self.0.clone());
        for Product { name, path, is_in_folder, hash } in products {
            if *is_in_folder || hash.is_none() {
                result.update(name.as_bytes()).update(&[0]);
            }
            if let Some(hash) = hash {
                result.update(hash);
            }
            seal.update(&codec::encode(&(name, path, hash)));
        }
        SealedResult { result: result.finalize().into(), seal: Seal::of(&seal), is_reused: false }
    }
}

/// See [`Imprint::maker`].
pub fn maker(task: &Assignment, input_folders: &[(String, Path)], urls: &[(String, Url)]) -> u32 {
    let urls = urls.iter().filter(|(name, _)| name.ends_with('/')).map(|(_, url)| url.as_str());
    let paths = BTreeSet::from_iter(input_folders.iter().map(|(_, path)| path.as_str()).chain(urls));
    codec::checksum(&codec::encode(&(lasting_id(task), paths)))
}

fn lasting_id(task: &Assignment) -> Option<&Name> {
    (task.values.is_none() || !is_made_up(&task.id)).then_some(&task.id)
}
