//! The names in a folder that a program has left as an output. Links are followed, since the cluster's files have none.

use std::path::{Path, PathBuf};
use tablestack_protocol::limits::BLOCK_BYTES;
use tablestack_worker::sandbox::SandboxError;
use walkdir::WalkDir;

pub struct Listing {
    top: PathBuf,
    rest: walkdir::IntoIter,
    /// The folders that it has entered so far.
    pub folders: Vec<PathBuf>,
}

impl Listing {
    pub fn of(top: PathBuf) -> Listing {
        let rest = WalkDir::new(&top).min_depth(1).follow_links(true).into_iter();
        Listing { rest, folders: vec![top.clone()], top }
    }

    /// `output` is the folder's name, for errors.
    pub fn next_page(&mut self, output: &str) -> Result<Vec<String>, SandboxError> {
        let top = &self.top;
        let flaw = |path: &Path, what: &str| {
            let name = Path::new(output).join(path.strip_prefix(top).unwrap_or(path));
            SandboxError::Failed(format!("cannot save the output {name:?}: {what}"))
        };
        let (mut page, mut bytes) = (Vec::new(), 0);
        while bytes < BLOCK_BYTES
            && let Some(entry) = self.rest.next()
        {
            let entry = entry.map_err(|error| {
                let what =
                    error.io_error().map_or("it links to a folder that holds it".into(), ToString::to_string);
                flaw(error.path().unwrap_or(top), &what)
            })?;
            let name = entry.path().strip_prefix(top).ok().and_then(Path::to_str);
            let name = name.ok_or_else(|| flaw(entry.path(), "its name is not UTF-8"))?;
            bytes += name.len() + size_of::<usize>();
            self.folders.extend(entry.file_type().is_dir().then(|| entry.path().into()));
            page.push(if entry.file_type().is_dir() { format!("{name}/") } else { name.into() });
        }
        Ok(page)
    }
}
