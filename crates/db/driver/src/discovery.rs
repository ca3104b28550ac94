//! How a new client finds the cluster's current map.
//!
//! The first store that answers may be a retired one, which has booted again beside other retired stores. So the
//! client also asks a few other stores, its *witnesses*, and takes the newest map. A witness that is silent is not
//! waited for long, unless the client was told of it and the map has never heard of it: that alone shows that the
//! map is out of date.
//!
//! A client that has long been running asks witnesses again when a leader says that it may be such a store. And
//! before it uses a new connection, it asks the stores that have been added to its list, if its map lacks them.

use crate::backoff::Backoff;
use crate::driver::{Driver, Options};
use crate::error::{Error, Result};
use crate::network::Network;
use futures::future::join_all;
use futures::{StreamExt, stream};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tablestack_wire::Name;
use tablestack_wire::cluster::{ClusterMap, Health, Store, StoreStatus};
use tablestack_wire::planted::Bug;
use tokio::time::{Instant, sleep, timeout};

/// How many stores a new client asks for a first map at a time, however many it knows of.
const ASKED_AT_ONCE: usize = 3;
/// The most stores that are asked whether they have a newer map than a given one.
const WITNESSES: usize = 6;
/// How long a witness is waited for. One that is dead, but refuses no connection, delays a new client by this much.
const WITNESS_PATIENCE: Duration = Duration::from_millis(250);
/// How long one round of asking witnesses stays valid. A store waits longer than this before it serves unconfirmed,
/// so a round this recent began after the store's removal, if it was removed.
const CONFIRMED_FOR: Duration = Duration::from_secs(1);

struct Discovery<'a> {
    driver: &'a Driver,
    listed: &'a [Name],
    answered: BTreeSet<Name>,
    /// Those of them that have a leader in sight.
    serving: Vec<(Name, StoreStatus)>,
    /// Why there is no map yet.
    cause: String,
}

impl Driver {
    /// Learns the cluster's current map, beginning with the stores at `addresses`.
    pub async fn connect(network: Arc<dyn Network>, addresses: &[Name], options: Options) -> Result<Driver> {
        let driver = Driver::new(network, options);
        find_map(&driver, addresses).await?;
        Ok(driver)
    }
}

/// Returns once the driver's directory has a map that nothing speaks against.
async fn find_map(driver: &Driver, listed: &[Name]) -> Result<()> {
    let mut discovery = Discovery::new(driver, listed);
    let Ok(found) = timeout(driver.timeout(), discovery.run()).await else {
        return match driver.map().version {
            0 => Err(Error::Unreachable { waited: driver.timeout(), cause: discovery.cause }),
            _ => discovery.check(),
        };
    };
    found
}

/// Looks for a newer map than the client has. Clients that share a directory share one round of asking.
pub(crate) async fn confirm_map(driver: &Driver) {
    driver.apart(|driver| async move { confirm_in_turn(&driver).await }).await
}

async fn confirm_in_turn(driver: &Driver) {
    let (asked_at, confirmed_at) = (Instant::now(), driver.directory().confirmed_at.clone());
    let mut confirmed_at = confirmed_at.lock().await;
    if confirmed_at.is_none_or(|at| at + CONFIRMED_FOR < asked_at) && !Bug::BelieveFirstMap.is_planted() {
        let began = Instant::now();
        Discovery::new(driver, &[]).await_witnesses().await;
        *confirmed_at = Some(began);
    }
}

/// Hears the stores that were listed after the client began, and that its map has never heard of.
pub(crate) async fn consult_list(driver: &Driver) {
    driver.apart(|driver| async move { consult_in_turn(&driver).await }).await
}

async fn consult_in_turn(driver: &Driver) {
    let listed_at = driver.directory().listed_at.clone();
    let mut listed_at = listed_at.lock().await;
    if listed_at.is_none_or(|at| at.elapsed() > CONFIRMED_FOR) {
        let listed = driver.newly_listed();
        if strangers(&driver.map(), &listed).next().is_some() {
            Discovery::new(driver, &listed).await_witnesses().await;
        }
        *listed_at = Some(Instant::now());
    }
}

/// Refuses a map that has never heard of a `listed` store, unless that store has `answered` and been heard.
pub fn check_map(map: &ClusterMap, listed: &[Name], answered: impl Fn(&str) -> bool) -> Result<()> {
    let (aliases, silent): (Vec<_>, Vec<_>) = strangers(map, listed).partition(|address| answered(address));
    // A list that has other names for the stores than the map's can be judged only by its length.
    let may_be_aliases = !aliases.is_empty() && listed.len() <= map.stores.len();
    match silent.first() {
        Some(&address) if !may_be_aliases => Err(Error::UnknownStore(address.clone())),
        _ => Ok(()),
    }
}

fn strangers<'a>(map: &ClusterMap, listed: &'a [Name]) -> impl Iterator<Item = &'a Name> {
    let has_had =
        |store: &Store, address: &Name| store.address == *address || store.former_addresses.contains(address);
    listed.iter().filter(move |&address| !map.stores.values().any(|store| has_had(store, address)))
}

impl<'a> Discovery<'a> {
    fn new(driver: &'a Driver, listed: &'a [Name]) -> Discovery<'a> {
        Discovery {
            driver,
            listed,
            answered: BTreeSet::new(),
            serving: Vec::new(),
            cause: "no answer".into(),
        }
    }

    async fn run(&mut self) -> Result<()> {
        let mut backoff = Backoff::default();
        loop {
            if self.driver.map().version > 0 || self.hear_any_store().await? {
                if Bug::BelieveFirstMap.is_planted() {
                    return Ok(());
                }
                self.await_witnesses().await;
                if self.keeps_history()? && self.check().is_ok() {
                    return Ok(());
                }
            }
            sleep(backoff.next(self.driver.random())).await;
        }
    }

    fn note(&mut self, address: Name, status: StoreStatus) {
        self.answered.insert(address.clone());
        if status.is_in_touch() {
            self.serving.push((address, status));
        }
    }

    /// The first store to answer may have been of another [history](tablestack_wire::history). If none of its side
    /// serves and the other does, this goes over to that. If both serve, only an operator can say which is meant.
    fn keeps_history(&mut self) -> Result<bool> {
        let map = self.driver.map();
        let find =
            |is_foreign| self.serving.iter().find(|(_, it)| map.is_foreign_to(it.history) == is_foreign);
        let Some((rival, status)) = find(true).filter(|(_, it)| !map.disowns(&it.map)) else {
            return Ok(true);
        };
        if let Some((ours, _)) = find(false) {
            return Err(Error::TwoHistories(ours.clone(), rival.clone()));
        }
        let mut directory = self.driver.directory();
        directory.forget_map();
        directory.learn(status.clone());
        Ok(false)
    }

    fn check(&self) -> Result<()> {
        check_map(&self.driver.map(), self.listed, |address| self.answered.contains(address))
    }

    /// Tries the listed stores from a random place, and returns whether one has answered.
    async fn hear_any_store(&mut self) -> Result<bool> {
        let (driver, listed) = (self.driver, self.listed);
        let (last, first) = listed.split_at(driver.random() as usize % listed.len().max(1));
        let ask = async |address: Name| driver.status(&address).await.map(|status| (address, status));
        let asking: Vec<_> = first.iter().chain(last).cloned().map(ask).collect();
        let mut asked = stream::iter(asking).buffer_unordered(ASKED_AT_ONCE);
        let mut rejections = 0;
        while let Some(outcome) = asked.next().await {
            match outcome {
                Ok((address, status)) => {
                    self.note(address, status);
                    return Ok(true);
                }
                Err(error) if error.is_barred() => return Err(error),
                Err(Error::Rejected(why)) if rejections + 1 == listed.len() => {
                    return Err(Error::Rejected(why));
                }
                Err(Error::Rejected(why)) => (rejections, self.cause) = (rejections + 1, why),
                Err(Error::Unreachable { cause, .. }) => self.cause = cause,
                Err(error) => self.cause = error.to_string(),
            }
        }
        Ok(false)
    }

    /// Asks witnesses for their maps. A newer map names other witnesses, which are then asked too.
    async fn await_witnesses(&mut self) {
        let (driver, mut asked) = (self.driver, self.answered.clone());
        let (turn, mut version) = (driver.random() as usize, 0);
        while std::mem::replace(&mut version, driver.map().version) < version {
            let mut witnesses = witnesses(&driver.map(), self.listed, turn);
            witnesses.retain(|address| !self.answered.contains(address));
            witnesses.truncate(WITNESSES);
            witnesses.retain(|address| asked.insert(address.clone()));
            let ask = async |address: Name| {
                timeout(WITNESS_PATIENCE, driver.status(&address))
                    .await
                    .ok()?
                    .ok()
                    .map(|status| (address, status))
            };
            for (address, status) in join_all(witnesses.into_iter().map(ask)).await.into_iter().flatten() {
                self.note(address, status);
            }
        }
    }
}

/// The stores that might have a newer map, the likeliest first: those that this map has never heard of,
/// and then those that it has lost touch with. Clients begin at different places in each group.
fn witnesses(map: &ClusterMap, listed: &[Name], turn: usize) -> Vec<Name> {
    let members = |is_up: bool| {
        let group = map.members().filter(|(_, store)| (store.health == Health::Up) == is_up);
        group.map(|(_, store)| store.address.clone()).collect()
    };
    let mut groups: [Vec<Name>; 3] =
        [strangers(map, listed).cloned().collect(), members(false), members(true)];
    for group in groups.iter_mut().filter(|group| !group.is_empty()) {
        let first = turn % group.len();
        group.rotate_left(first);
    }
    groups.concat()
}

#[cfg(test)]
mod tests {
    use super::*;
    use tablestack_wire::NodeId;

    #[test]
    fn only_a_silent_store_that_the_map_cannot_account_for_speaks_against_it() {
        let stores = ["a", "b", "c"].map(|address| Store::new(NodeId(1), address, ""));
        let mut map = ClusterMap::bootstrap(stores.into(), 3, 1, 1);
        map.stores.entry(NodeId(3)).and_modify(|store| store.move_to(&"moved".into()));
        let accepts = |listed: &str, answered: &str| {
            let listed: Vec<_> = listed.split(' ').map(Name::from).collect();
            check_map(&map, &listed, |address| answered.contains(address)).is_ok()
        };
        assert!(accepts("a b c", "a"));
        assert!(accepts("a b moved", "a"));
        assert!(accepts("a b c d", "a d"));
        assert!(accepts("A B C", "A"));
        assert!(!accepts("a d", "a"));
        assert!(!accepts("A B C D", "A"));
    }
}
