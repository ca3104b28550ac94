//! The lobby, where connections wait until they have proved a credential.
//!
//! The lobby is bounded, but a bound alone would let a stranger fill it with idle sockets and keep
//! everybody out. So when it is full, whoever has waited longest is sent away. Each is first given long
//! enough for an honest handshake, or a crowd of clients would drive each other out.

use crate::descriptors::Share;
use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, sleep, timeout_at};

/// Nobody is sent away sooner than this.
const GRACE: Duration = Duration::from_secs(1);
/// The pause after the system has refused to accept, for want of files say.
const AFTER_ERROR: Duration = Duration::from_millis(100);

/// When each waiting connection came, in that order. Dropping the sender sends the connection away.
type Guests = Arc<Mutex<BTreeMap<u64, (Instant, oneshot::Sender<()>)>>>;

pub struct Lobby {
    listener: TcpListener,
    seats: Arc<Semaphore>,
    guests: Guests,
    arrivals: u64,
}

pub struct Seat {
    number: u64,
    sent_away: oneshot::Receiver<()>,
    guests: Guests,
    _permit: OwnedSemaphorePermit,
}

impl Lobby {
    /// The lobby has fewer `seats` if the process may open few files. Further connections wait in the system's backlog.
    pub fn new(listener: TcpListener, seats: usize) -> Lobby {
        let seats = Arc::new(Semaphore::new(Share::LOBBY.at_most(seats)));
        Lobby { listener, seats, guests: Guests::default(), arrivals: 0 }
    }

    /// After an error it may be called again at once.
    pub async fn accept(&mut self) -> io::Result<(TcpStream, Seat)> {
        let socket = match self.listener.accept().await {
            Ok((socket, _)) => socket,
            Err(error) => {
                sleep(AFTER_ERROR).await;
                return Err(error);
            }
        };
        let permit = self.free_seat().await?;
        let (stays, sent_away) = oneshot::channel();
        self.arrivals += 1;
        lock(&self.guests).insert(self.arrivals, (Instant::now(), stays));
        Ok((socket, Seat { number: self.arrivals, sent_away, guests: self.guests.clone(), _permit: permit }))
    }

    async fn free_seat(&self) -> io::Result<OwnedSemaphorePermit> {
        if let Ok(permit) = self.seats.clone().try_acquire_owned() {
            return Ok(permit);
        }
        let oldest = lock(&self.guests).first_key_value().map(|(&number, &(came, _))| (number, came));
        if let Some((number, came)) = oldest {
            match timeout_at(came + GRACE, self.seats.clone().acquire_owned()).await {
                Ok(permit) => return permit.map_err(io::Error::other),
                Err(_) => drop(lock(&self.guests).remove(&number)),
            }
        }
        self.seats.clone().acquire_owned().await.map_err(io::Error::other)
    }
}

impl Seat {
    /// Keeps the seat until `proof` has ended, unless the connection is sent away first. `proof` needs a time limit.
    pub async fn during<T>(mut self, proof: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            outcome = proof => Some(outcome),
            _ = &mut self.sent_away => None,
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        lock(&self.guests).remove(&self.number);
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
