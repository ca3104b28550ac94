//! The handle on a cluster.

use crate::network::Network;
use crate::{Driver, Options, Push, Result};
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;
use tablestack_protocol::Name;
use tokio::sync::mpsc;

/// A [`Driver`] that also knows the operating system's services. Clones share their connections.
#[derive(Clone)]
pub struct Client(Driver);

impl Client {
    /// See [`Driver::connect`].
    pub async fn connect(network: Arc<dyn Network>, addresses: &[Name], options: Options) -> Result<Client> {
        Driver::connect(network, addresses, options).await.map(Client)
    }

    /// See [`Driver::sibling`].
    pub fn sibling(&self) -> Client {
        Client(self.0.sibling())
    }

    /// See [`Driver::sibling_with_pushes`].
    pub fn sibling_with_pushes(&self) -> (Client, mpsc::Receiver<Push>) {
        let (sibling, pushes) = self.0.sibling_with_pushes();
        (Client(sibling), pushes)
    }

    /// See [`Driver::with_timeout`].
    pub fn with_timeout(&self, timeout: Duration) -> Client {
        Client(self.0.with_timeout(timeout))
    }
}

impl From<Driver> for Client {
    fn from(driver: Driver) -> Client {
        Client(driver)
    }
}

impl Deref for Client {
    type Target = Driver;

    fn deref(&self) -> &Driver {
        &self.0
    }
}
