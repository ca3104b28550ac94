//! Requests to cancel a statement, each of which arrives on a connection of its own.
//!
//! A client takes the end of that connection to mean that its request has been dealt with, and then sends its next
//! statement. So the connection stays open until the session's runner has heard the request.

use crate::sync::lock;
use bytes::Bytes;
use pgwire::messages::startup::SecretKey;
use std::collections::HashMap;
use std::sync::Mutex;
use tokio::sync::{mpsc, oneshot};

/// One request. The session drops it once its runner has heard.
pub type Cancellation = oneshot::Sender<()>;

/// The sessions, by the process number and the secret that their clients were given.
#[derive(Default)]
pub struct Cancellations(Mutex<HashMap<(i32, Bytes), mpsc::Sender<Cancellation>>>);

impl Cancellations {
    pub fn register(&self, (pid, secret): (i32, SecretKey)) -> mpsc::Receiver<Cancellation> {
        let ((sender, requests), mut sessions) = (mpsc::channel(1), lock(&self.0));
        sessions.retain(|_, session| !session.is_closed());
        sessions.insert((pid, secret.to_bytes()), sender);
        requests
    }

    /// Returns when the request can no longer hit a later statement.
    pub async fn cancel(&self, pid: i32, secret: &SecretKey) {
        let Some(session) = lock(&self.0).get(&(pid, secret.to_bytes())).cloned() else { return };
        let (request, dropped) = oneshot::channel();
        if session.send(request).await.is_ok() {
            let _ = dropped.await;
        }
    }
}
