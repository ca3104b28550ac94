//! The handle on a cluster.

use crate::caller::Caller;
use crate::network::Network;
use crate::{Driver, Options, Push, Result};
use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tablestack_protocol::Name;
use tablestack_protocol::roles::Credential;
use tablestack_protocol::teams::Party;
use tokio::sync::mpsc;

/// A [`Driver`] that also knows the operating system's services. Clones share their connections.
#[derive(Clone)]
pub struct Client {
    driver: Driver,
    pub(crate) caller: Arc<Caller>,
    /// For a mailbox whose oldest messages the caller has been told are lost: its version then, and how many they are.
    pub(crate) lost_mail: Arc<Mutex<BTreeMap<Name, (u64, usize)>>>,
    pub(crate) in_flight: Arc<crate::in_flight::InFlight>,
}

impl Client {
    /// See [`Driver::connect`].
    pub async fn connect(network: Arc<dyn Network>, addresses: &[Name], options: Options) -> Result<Client> {
        let caller = Caller::here(network.credential()).into();
        Ok(Client { caller, ..Driver::connect(network, addresses, options).await?.into() })
    }

    /// A store's client, to which `last` means the newest job of `credential`. Its calls keep the store's rights.
    pub fn on_behalf_of(driver: Driver, credential: Credential) -> Client {
        Client { caller: Caller { credential: Some(credential), user: None }.into(), ..driver.into() }
    }

    /// See [`Driver::sibling`].
    pub fn sibling(&self) -> Client {
        Client { caller: self.caller.clone(), ..self.driver.sibling().into() }
    }

    /// See [`Driver::sibling_with_pushes`].
    pub fn sibling_with_pushes(&self) -> (Client, mpsc::Receiver<Push>) {
        let (sibling, pushes) = self.driver.sibling_with_pushes();
        (Client { caller: self.caller.clone(), ..sibling.into() }, pushes)
    }

    /// See [`Driver::with_timeout`].
    pub fn with_timeout(&self, timeout: Duration) -> Client {
        Client { driver: self.driver.with_timeout(timeout), ..self.clone() }
    }

    /// See [`Driver::acting_for`].
    pub fn acting_for(&self, party: Party) -> Client {
        Client { driver: self.driver.acting_for(party), ..self.clone() }
    }

    /// See [`Driver::hasty`].
    pub fn hasty(&self) -> Client {
        Client { driver: self.driver.hasty(), ..self.clone() }
    }
}

impl From<Driver> for Client {
    fn from(driver: Driver) -> Client {
        Client { driver, caller: Arc::default(), lost_mail: Arc::default(), in_flight: Arc::default() }
    }
}

impl Deref for Client {
    type Target = Driver;

    fn deref(&self) -> &Driver {
        &self.driver
    }
}
