//! The mount's side of [settling](tablestack_client::settling): which files each task writes, and if all were saved.

use crate::Volume;
use crate::errors::Result;
use crate::process::Thread;
use fuser::{Errno, FileHandle, INodeNo};
use futures::future::join_all;
use nix::sched::{CloneFlags, setns};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, io, thread};
use tablestack_client::settling::{REFUSED, SAVED, SAVED_SO_FAR, SETTLE};
use tokio::net::UnixStream;

#[derive(Default)]
pub struct Accounts(Mutex<Books>);

#[derive(Default)]
struct Books {
    by_socket: HashMap<String, Arc<Account>>,
    writers: HashMap<FileHandle, (Arc<Account>, INodeNo)>,
}

/// What has been written under one keeper, since its worker last asked.
struct Account {
    line: UnixStream,
    has_refusal: AtomicBool,
}

impl Account {
    fn open(keeper: Thread, socket: &str) -> io::Result<Arc<Account>> {
        let connect = || net::UnixStream::connect_addr(&net::SocketAddr::from_abstract_name(socket)?);
        // Each network namespace has abstract sockets of its own.
        let from_inside = || {
            setns(fs::File::open(format!("/proc/{}/ns/net", keeper.0))?, CloneFlags::CLONE_NEWNET)?;
            connect()
        };
        let line = connect().or_else(|error| {
            thread::scope(|scope| {
                thread::Builder::new().spawn_scoped(scope, from_inside)?.join().unwrap_or(Err(error))
            })
        })?;
        line.set_nonblocking(true)?;
        Ok(Arc::new(Account { line: UnixStream::from_std(line)?, has_refusal: false.into() }))
    }

    /// `None` once the worker has hung up.
    async fn hear(&self) -> Option<u8> {
        let mut question = [0];
        loop {
            self.line.readable().await.ok()?;
            match self.line.try_read(&mut question) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                read => return (read.ok()? == 1).then_some(question[0]),
            }
        }
    }

    fn verdict(&self) -> u8 {
        if self.has_refusal.load(Ordering::SeqCst) { REFUSED } else { SAVED }
    }

    fn say(&self, answer: u8) {
        // A worker that has hung up has given up the attempt.
        let _ = rustix::io::write(&self.line, &[answer]);
    }
}

impl Books {
    fn files_of(&self, account: &Arc<Account>) -> Vec<(FileHandle, INodeNo)> {
        let own = self.writers.iter().filter(|(_, (it, _))| Arc::ptr_eq(it, account));
        own.map(|(handle, (_, number))| (*handle, *number)).collect()
    }
}

impl Accounts {
    pub fn note_refusal(&self, handle: FileHandle) {
        if let Some((account, _)) = self.0.lock().writers.get(&handle) {
            account.has_refusal.store(true, Ordering::SeqCst);
        }
    }

    pub fn forget(&self, handle: FileHandle) {
        self.0.lock().writers.remove(&handle);
    }

    /// Answers before it is asked, since the mount has released every file and is about to end.
    pub fn close(&self) {
        self.0.lock().by_socket.values().for_each(|account| account.say(account.verdict()));
    }
}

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
