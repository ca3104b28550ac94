//! Which files each task has open for writing, and the line to its worker.

use crate::process::Thread;
use fuser::{FileHandle, INodeNo};
use nix::sched::{CloneFlags, setns};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, io, thread};
use tablestack_client::settling::{REFUSED, SAVED};
use tokio::net::UnixStream;

#[derive(Default)]
pub struct Accounts(pub Mutex<Books>);

#[derive(Default)]
pub struct Books {
    pub by_socket: HashMap<String, Arc<Account>>,
    pub writers: HashMap<FileHandle, (Arc<Account>, INodeNo)>,
}

/// What has been written under one keeper, since its worker last asked.
pub struct Account {
    pub line: UnixStream,
    pub has_refusal: AtomicBool,
}

impl Account {
    pub fn open(keeper: Thread, socket: &str) -> io::Result<Arc<Account>> {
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
    pub async fn hear(&self) -> Option<u8> {
        let mut question = [0];
        loop {
            self.line.readable().await.ok()?;
            match self.line.try_read(&mut question) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                read => return (read.ok()? == 1).then_some(question[0]),
            }
        }
    }

    pub fn verdict(&self) -> u8 {
        if self.has_refusal.load(Ordering::SeqCst) { REFUSED } else { SAVED }
    }

    pub fn say(&self, answer: u8) {
        // A worker that has hung up has given up the attempt.
        let _ = rustix::io::write(&self.line, &[answer]);
    }
}

impl Books {
    pub fn files_of(&self, account: &Arc<Account>) -> Vec<(FileHandle, INodeNo)> {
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

    /// Fails the attempt that the thread belongs to.
    pub fn note_loss(&self, thread: Thread) {
        if let Ok(Some((_, socket))) = thread.keeper()
            && let Some(account) = self.0.lock().by_socket.get(&socket)
        {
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
