//! The mount's side of [settling](tablestack_client::settling): which files each task writes, and if all were saved.

use crate::errors::Result;
use crate::process::Thread;
use crate::state::accounts::Account;
use crate::volume::Volume;
use fuser::{Errno, FileHandle, INodeNo};
use futures::future::join_all;
use std::sync::Arc;
use tablestack_client::settling::{SAVED, SAVED_SO_FAR, SETTLE};

/// Refuses a writer that the mount cannot look up. The writer might be a task, whose worker would never hear of a
/// refused save.
pub fn require_visible(writer: Thread) -> Result<()> {
    if writer.is_visible() {
        return Ok(());
    }
    let advice = "run the mount in the program's PID namespace or an outer one, with that namespace's /proc";
    tracing::error!("a program may not write here, since the mount cannot find it in /proc; {advice}");
    Err(Errno::EIO.into())
}

impl Volume {
    /// If a task is opening this writer, has its worker wait for this mount's word.
    pub fn charge(&self, thread: Thread, handle: FileHandle, number: INodeNo) -> Result<()> {
        require_visible(thread)?;
        let keeper = thread.keeper().map_err(Errno::from)?;
        let (Some((keeper, socket)), Some(volume)) = (keeper, self.itself.upgrade()) else { return Ok(()) };
        let mut books = self.accounts.0.lock();
        if !books.by_socket.contains_key(&socket) {
            let account = Account::open(keeper, &socket).map_err(|error| {
                let advice = "run the mount as root, or in the worker's network namespace";
                tracing::error!(
                    "a task may not write here, since its worker is out of reach ({error}); {advice}"
                );
                Errno::EIO
            })?;
            books.by_socket.insert(socket.clone(), account.clone());
            tokio::spawn(volume.answer_worker(socket.clone(), account));
        }
        let account = books.by_socket[&socket].clone();
        books.writers.insert(handle, (account, number));
        Ok(())
    }

    async fn answer_worker(self: Arc<Self>, socket: String, account: Arc<Account>) {
        while let Some(question) = account.hear().await {
            let files = self.accounts.0.lock().files_of(&account);
            join_all(files.into_iter().map(|(handle, number)| self.settle(number, handle))).await;
            let (mut books, verdict) = (self.accounts.0.lock(), account.verdict());
            if question != SETTLE || verdict != SAVED || books.files_of(&account).is_empty() {
                books.by_socket.remove(&socket);
                return account.say(verdict);
            }
            account.say(SAVED_SO_FAR);
        }
        self.accounts.0.lock().by_socket.remove(&socket);
    }
}
