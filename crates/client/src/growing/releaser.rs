//! Freeing values in the background. One that cannot be freed now stays until its job is removed.

use crate::Client;
use crate::task::Owned;
use futures::FutureExt;
use futures::future::Shared;
use std::sync::{Mutex, PoisonError};
use tablestack_protocol::Name;
use tablestack_protocol::jobs::Job;
use tablestack_protocol::limits::PAGE_ROWS;
use tokio::sync::mpsc;

/// How many values may wait to be freed.
const QUEUE: usize = 1 << 16;

pub struct Releaser {
    queue: Mutex<Option<mpsc::Sender<Name>>>,
    sending: Shared<Owned>,
}

impl Releaser {
    pub fn new(client: &Client, job: &Job) -> Releaser {
        let ((queue, mut queued), client, job) = (mpsc::channel(QUEUE), client.clone(), job.clone());
        let sending = Owned::spawn(async move {
            let mut ids = Vec::new();
            while queued.recv_many(&mut ids, PAGE_ROWS).await > 0 {
                let _ = client.jobs().release_values(&job, std::mem::take(&mut ids)).await;
            }
        });
        Releaser { queue: Mutex::new(Some(queue)), sending: sending.shared() }
    }

    /// It never waits.
    pub fn release(&self, id: Name) {
        if let Some(queue) = &*self.queue.lock().unwrap_or_else(PoisonError::into_inner) {
            let _ = queue.try_send(id);
        }
    }

    /// No value is freed after this has returned.
    pub async fn stop(&self) {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner).take();
        self.sending.clone().await;
    }
}
