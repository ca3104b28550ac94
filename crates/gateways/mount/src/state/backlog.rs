//! The saves that no program waits for, each with the sessions whose later changes must wait for it.

use crate::process::Thread;
use fuser::INodeNo;
use parking_lot::Mutex;

#[derive(Default)]
pub struct Backlog(pub Mutex<Vec<PutOff>>);

#[derive(Clone, Copy)]
pub struct PutOff {
    pub file: INodeNo,
    pub session: Thread,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    pub fn remove(&self, file: INodeNo) {
        self.0.lock().retain(|it| it.file != file);
    }

    /// The first save that must come before these sessions' next change, or before the save of `file`.
    pub fn first_before(
        &self,
        sessions: impl FnOnce() -> Vec<Thread>,
        file: Option<INodeNo>,
    ) -> Option<INodeNo> {
        if self.is_empty() {
            return None;
        }
        let (sessions, saves) = (sessions(), self.0.lock());
        let own = saves.iter().position(|it| Some(it.file) == file);
        let is_related = |it: &&PutOff| sessions.contains(&it.session);
        saves[..own.unwrap_or(saves.len())].iter().find(is_related).map(|it| it.file)
    }
}
