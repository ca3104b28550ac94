//! The handle on a cluster.

use crate::network::Network;
use crate::{Driver, Options, Push, Result};
use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tablestack_protocol::Name;
use tokio::sync::mpsc;

/// A [`Driver`] that also knows the operating system's services. Clones share their connections.
#[derive(Clone)]
pub struct Client {
    driver: Driver,
    /// For a mailbox whose oldest messages the caller has been told are lost: its version then, and how many they are.
    pub(crate) lost_mail: Arc<Mutex<BTreeMap<Name, (u64, usize)>>>,
}

impl Client {
    /// See [`Driver::connect`].
    pub async fn connect(network: Arc<dyn Network>, addresses: &[Name], options: Options) -> Result<Client> {
        Driver::connect(network, addresses, options).await.map(Client::from)
    }

    /// See [`Driver::sibling`].
    pub fn sibling(&self) -> Client {
        Client::from(self.driver.sibling())
    }

    /// See [`Driver::sibling_with_pushes`].
    pub fn sibling_with_pushes(&self) -> (Client, mpsc::Receiver<Push>) {
        let (sibling, pushes) = self.driver.sibling_with_pushes();
        (Client::from(sibling), pushes)
    }

    /// See [`Driver::with_timeout`].
    pub fn with_timeout(&self, timeout: Duration) -> Client {
        Client { driver: self.driver.with_timeout(timeout), lost_mail: self.lost_mail.clone() }
    }

    /// See [`Driver::hasty`].
    pub fn hasty(&self) -> Client {
        Client { driver: self.driver.hasty(), lost_mail: self.lost_mail.clone() }
    }
}

impl From<Driver> for Client {
    fn from(driver: Driver) -> Client {
        Client { driver, lost_mail: Arc::default() }
    }
}

impl Deref for Client {
    type Target = Driver;

    fn deref(&self) -> &Driver {
        &self.driver
    }
}
