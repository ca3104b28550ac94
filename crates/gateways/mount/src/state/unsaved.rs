//! Who has written each unsaved draft, and where its bytes are. None of this needs a file's lock, which a save holds
//! for as long as an outage lasts.

use super::draft::Draft;
use super::refusals::Author;
use crate::process::{Thread, uptime};
use fuser::INodeNo;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, linkat};
use std::collections::HashMap;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

#[derive(Default)]
pub struct Drafts(Mutex<HashMap<INodeNo, Unsaved>>);

#[derive(Default)]
struct Unsaved {
    history: History,
    /// The local file, and the offset from which it has the draft's bytes.
    bytes: Option<(Arc<fs::File>, u64)>,
    /// The name under which those bytes outlive the mount.
    copy: Option<PathBuf>,
}

/// The times are [`uptime`]s.
#[derive(Clone, Default)]
pub struct History {
    pub authors: Vec<Arc<Author>>,
    pub wrote_at: Duration,
    pub put_off_at: Option<Duration>,
}

impl Drafts {
    pub fn note_author(&self, file: INodeNo, author: Arc<Author>) {
        let mut drafts = self.0.lock();
        let authors = &mut drafts.entry(file).or_default().history.authors;
        if authors.iter().all(|it| (it.process(), it.session) != (author.process(), author.session)) {
            authors.push(author);
        }
    }

    pub fn note_change(&self, file: INodeNo, draft: &Draft) {
        let mut drafts = self.0.lock();
        let unsaved = drafts.entry(file).or_default();
        (unsaved.bytes, unsaved.history.wrote_at) = (draft.local_bytes(), uptime());
    }

    /// The drafts that this one's writers last changed before it, the earliest first.
    pub fn written_before(&self, file: INodeNo) -> Vec<INodeNo> {
        let drafts = self.0.lock();
        let Some(Unsaved { history: later, .. }) = drafts.get(&file) else { return Vec::new() };
        let has_written_it =
            |author: &Arc<Author>| later.authors.iter().any(|it| it.process() == author.process());
        let is_earlier = |it: &History| it.wrote_at < later.wrote_at && it.authors.iter().any(has_written_it);
        let mut earlier = Vec::from_iter(drafts.keys().copied().filter(|it| is_earlier(&drafts[it].history)));
        earlier.sort_by_key(|it| drafts[it].history.wrote_at);
        earlier
    }

    pub fn note_put_off(&self, file: INodeNo) {
        self.0.lock().entry(file).or_default().history.put_off_at.get_or_insert_with(uptime);
    }

    pub fn history(&self, file: INodeNo) -> Option<History> {
        self.0.lock().get(&file).map(|it| it.history.clone())
    }

    pub fn sessions(&self, file: INodeNo) -> Vec<Thread> {
        self.history(file).unwrap_or_default().authors.iter().map(|it| it.session).collect()
    }

    /// The files that this process or its descendants have changed.
    pub fn written_by(&self, process: Thread) -> Vec<INodeNo> {
        let is_own = |it: &Unsaved| it.history.authors.iter().any(|author| author.descends_from(process));
        self.0.lock().iter().filter(|(_, it)| is_own(it)).map(|(file, _)| *file).collect()
    }

    /// Gives the bytes a name in the scratch folder. Returns words for the log.
    pub fn keep(&self, file: INodeNo, scratch: &Path) -> String {
        let found = self.0.lock().get(&file).and_then(|it| Some((it.bytes.clone()?, it.copy.clone())));
        let Some(((local, start), copy)) = found else { return "it has no bytes of its own".into() };
        match name(&local, copy, scratch) {
            Ok(copy) => {
                let words = format!("its bytes from offset {start} on are in {}", copy.display());
                self.0.lock().entry(file).and_modify(|it| it.copy = Some(copy));
                words
            }
            Err(error) => format!("no copy could be kept ({error})"),
        }
    }

    /// The draft will never be saved. Its copy stays.
    pub fn abandon(&self, file: INodeNo) {
        self.0.lock().remove(&file);
    }

    /// The draft has been saved, or its file deleted. Returns whether it had a copy.
    pub fn remove(&self, file: INodeNo) -> bool {
        let copy = self.0.lock().remove(&file).and_then(|it| it.copy);
        copy.map(fs::remove_file).is_some()
    }
}

fn name(local: &fs::File, earlier: Option<PathBuf>, scratch: &Path) -> io::Result<PathBuf> {
    let source = format!("/proc/self/fd/{}", local.as_raw_fd());
    local.set_permissions(fs::Permissions::from_mode(0o600))?;
    let mut names = tempfile::Builder::new();
    names.prefix("tablestack-unsaved-").disable_cleanup(true);
    let link = |name: &Path| Ok(linkat(CWD, &source, CWD, name, AtFlags::SYMLINK_FOLLOW)?);
    let name = match earlier.filter(|it| it.exists()) {
        Some(name) => name,
        None => match names.make_in(scratch, link) {
            Ok(linked) => linked.path().into(),
            // Not every file system can name a file that has no name.
            Err(_) => names.tempfile_in(scratch)?.path().into(),
        },
    };
    if name.metadata()?.ino() != local.metadata()?.ino() {
        fs::copy(&source, &name)?;
    }
    Ok(name)
}
