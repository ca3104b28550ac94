//! Opening, touching and closing the volumes on a writer's [shelves](crate::shelf).
//!
//! A successor is opened ahead, so that a steady writer never waits for a volume. A volume is touched until every block
//! in it has been linked or given up, and is then closed once it is full or idle. Only closing lets its holders free
//! what was never linked.

use crate::calls::Envelope;
use crate::driver::Driver;
use crate::error::{Error, Result};
use crate::lock::lock;
use crate::shelf::{Allotment, Entry, Opening, Shelf, Stock, TOUCH_EVERY, Volume};
use crate::task::Owned;
use futures::FutureExt;
use futures::future::join_all;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tablestack_wire::frames::Wait;
use tablestack_wire::limits::{PAGE_ROWS, TICK};
use tablestack_wire::volumes::{OpenVolume, OpenedVolume, Secret, TouchVolumes};
use tablestack_wire::{HolderId, PartitionId, Refusal};
use tokio::time::{Instant, sleep, timeout};

/// A volume that has had no block for this long is closed.
const IDLE: Duration = Duration::from_secs(5);
/// How often a shelf looks for volumes to touch and to close.
const TEND_EVERY: Duration = Duration::from_secs(1);
/// The most holders that a writer names to the owner as shunned.
const MAX_SHUNNED: usize = 256;

impl Driver {
    pub(crate) fn shelf(&self, partition: PartitionId) -> Arc<Shelf> {
        let new = || {
            let (entries, is_opening, restocked) = Default::default();
            let stock = Arc::new(Stock { partition, entries, is_opening, restocked });
            let keeper = Owned::spawn(keep(self.without_shelves(), stock.clone()));
            Arc::new(Shelf { stock, opening: Mutex::default(), dock: Default::default(), _keeper: keeper })
        };
        lock(&self.shelves().0).entry(partition).or_insert_with(new).clone()
    }

    /// For a process that is about to end. Otherwise its volumes close after half a minute.
    pub async fn close_volumes(&self) {
        let stocks = Vec::from_iter(lock(&self.shelves().0).values().map(|shelf| shelf.stock.clone()));
        stocks.iter().for_each(|stock| self.shelves().retire_all(stock.partition));
        let _ = timeout(TEND_EVERY, join_all(stocks.iter().map(|stock| stock.tend(self, Wait::No)))).await;
    }
}

impl Shelf {
    /// Finds a place for a batch of `len` bytes, and opens a volume if need be.
    pub async fn allot(&self, driver: &Driver, len: usize) -> Result<Allotment> {
        let (started, mut last_error) = (Instant::now(), None);
        loop {
            let (allotment, wants_more) = self.stock.allot(&driver.directory().sites, len);
            if let Some(allotment) = allotment {
                if wants_more {
                    drop(self.open(driver));
                }
                return Ok(allotment);
            }
            // The call may be that of a driver with another timeout. It normally ends first, and says why.
            let patience = (driver.timeout() + TEND_EVERY).saturating_sub(started.elapsed());
            match timeout(patience, self.open(driver)).await {
                Ok(Ok(())) => {}
                Ok(Err(error)) => {
                    let may_pass =
                        error.is_unavailable() || matches!(*error, Error::Refused(Refusal::Full(_)));
                    if !may_pass || started.elapsed() >= driver.timeout() || driver.is_impatient(started) {
                        return Err(error.duplicate());
                    }
                    last_error = Some(error.duplicate());
                    sleep(TICK).await;
                }
                Err(_) => {
                    let cause = "it has opened no volume".into();
                    let partition = self.stock.partition;
                    return Err(last_error.unwrap_or(Error::Unavailable { partition, cause }));
                }
            }
        }
    }

    /// Begins to open a volume, unless that is under way.
    fn open(&self, driver: &Driver) -> Opening {
        let mut opening = lock(&self.opening);
        let is_under_way = std::mem::replace(&mut *lock(&self.stock.is_opening), true);
        if let Some(opening) = opening.as_ref().filter(|_| is_under_way) {
            return opening.clone();
        }
        let (driver, stock) = (driver.without_shelves(), self.stock.clone());
        let open = async move {
            let opened = stock.open(&driver).await;
            *lock(&stock.is_opening) = false;
            opened.map_err(|error| Arc::new(error.harmless()))
        };
        opening.insert(Owned::spawn(open).shared()).clone()
    }
}

impl Stock {
    async fn open(&self, driver: &Driver) -> Result<()> {
        let (secret, asked_at) = (Secret(driver.secret()), Instant::now());
        let mut shun = driver.directory().sites.all_shunned();
        shun.truncate(MAX_SHUNNED);
        // Two volumes on different holders do not lag together. But a local copy is worth having in both, and a stripe
        // leaves each other holder so little to do that further ones would only cost connections.
        let machine = driver.machine();
        let avoid = (lock(&self.entries).iter().filter(|it| it.is_in_use() && it.volume.width == 0))
            .flat_map(|entry| &entry.volume.holders)
            .filter(|site| machine.is_empty() || site.machine != machine)
            .map(|site| site.holder)
            .collect();
        let down: Vec<_> =
            shun.iter().copied().filter(|&it| driver.directory().sites.down_since(it).is_some()).collect();
        let open =
            OpenVolume { lock: secret.lock(), machine, shun, avoid, may_stripe: true, down: down.clone() };
        let OpenedVolume { volume: id, holders, capacity_bytes, width } =
            driver.call(self.partition, open).await?;
        let takes_back = driver.format().has::<15>();
        // The owner prefers separate holders, so a volume on all the stores has none to spare.
        let has_no_spare = takes_back
            && holders.iter().all(|site| site.holder.store().is_some())
            && driver.map().members().filter(|(_, store)| store.condition() == "up").count() <= holders.len();
        let (needed, last_resorts) = {
            let sites = &mut driver.directory().sites;
            sites.learn(&holders);
            sites.capacity_bytes = capacity_bytes;
            let all = holders.iter().map(|site| site.holder);
            let needed =
                Vec::from_iter(all.filter(|&it| sites.is_shunned(it) || has_no_spare && !sites.was_down(it)));
            let is_last_resort = |&it: &HolderId| !takes_back || down.contains(&it);
            let last_resorts = needed.iter().copied().filter(is_last_resort).collect();
            (needed, last_resorts)
        };
        let volume =
            Arc::new(Volume { id, secret, holders, width, needed, last_resorts, unanswered_bytes: 0.into() });
        // A call that has waited out an outage has been answered only just now.
        let confirmed_at = asked_at.max(Instant::now().checked_sub(TOUCH_EVERY).unwrap_or(asked_at));
        let entry =
            Entry { volume, asked_at, end: 0, used_at: Instant::now(), confirmed_at, is_retired: false };
        lock(&self.entries).push(entry);
        self.restocked.notify_one();
        Ok(())
    }

    /// Closes the volumes that are done with, and touches the others if that is due.
    async fn tend(&self, driver: &Driver, can_wait: Wait) {
        let (mut close, mut touch, asked_at) = (Vec::new(), Vec::new(), Instant::now());
        lock(&self.entries).retain(|entry| {
            let is_done = Arc::strong_count(&entry.volume) == 1
                && (entry.is_retired || entry.used_at.elapsed() >= IDLE);
            if is_done { &mut close } else { &mut touch }.push((entry.volume.id, entry.volume.secret));
            !is_done
        });
        let is_due = lock(&self.entries).iter().any(|entry| entry.confirmed_at.elapsed() >= TOUCH_EVERY);
        while !close.is_empty() || is_due && !touch.is_empty() {
            let page = |list: &mut Vec<_>| list.split_off(list.len().saturating_sub(PAGE_ROWS / 2));
            let call = TouchVolumes { touch: page(&mut touch), close: page(&mut close) };
            let touched = Vec::from_iter(call.touch.iter().map(|volume| volume.0));
            // If a close is lost, the volume closes by itself. If a touch is, the next round repeats it.
            let envelope = Envelope { can_wait, ..Envelope::default() };
            let Ok(refused) = driver.send(self.partition, call, envelope).await else { return };
            for entry in lock(&self.entries).iter_mut().filter(|entry| touched.contains(&entry.volume.id)) {
                entry.confirmed_at = asked_at;
                entry.is_retired |= refused.contains(&entry.volume.id);
            }
        }
    }
}

async fn keep(driver: Driver, stock: Arc<Stock>) {
    loop {
        while lock(&stock.entries).is_empty() {
            stock.restocked.notified().await;
        }
        sleep(TEND_EVERY).await;
        stock.tend(&driver, Wait::ForTick).await;
    }
}
