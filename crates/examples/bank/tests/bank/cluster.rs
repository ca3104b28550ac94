//! The bank on three real stores, with TLS and SQL, while each store in turn is killed and started again.

use crate::record::{Booking, Books, DEPOSITED, Record, open_accounts};
use futures::future::join_all;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use std::cell::Cell;
use std::net::Ipv4Addr;
use std::path::Path;
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::Duration;
use tablestack_bank::{TOTAL, TransferId};
use tablestack_driver::{Driver, Options};
use tablestack_net::{Access, Connector};
use tablestack_sql_client::Client;
use tablestack_wire::Name;
use tablestack_wire::cluster::ReplicaRole;
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(20);
const TELLERS: u64 = 4;

/// It is killed when it is dropped.
struct Store(Child);

impl Store {
    fn start(folder: &Path, number: usize) -> Store {
        Store(bank(folder).args(["store", &number.to_string()]).spawn().unwrap())
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn bank(folder: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_bank"));
    command.arg("--folder").arg(folder);
    command
}

fn run(folder: &Path, arguments: &[&str]) -> String {
    let output = bank(folder).args(arguments).output().unwrap();
    assert!(output.status.success(), "{arguments:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().into()
}

/// The process's id gives it a loopback address of its own, so no other test takes the port of a store that is down.
fn start_cluster(folder: &Path, first_port: u16) -> Vec<Store> {
    let host = Ipv4Addr::from_bits(0x7f40_0000 | std::process::id());
    let [one, two, three] = [0, 1, 2].map(|offset| format!("{host}:{}", first_port + offset));
    run(folder, &["init", &one, &two, &three]);
    (1..=3).map(|number| Store::start(folder, number)).collect()
}

struct Clients {
    access: Access,
    driver: Driver,
    record: Record,
    audits: Cell<usize>,
    is_closing: Cell<bool>,
}

impl Clients {
    async fn connect(folder: &Path) -> Clients {
        let access = Access::load(&folder.join("client.toml")).unwrap();
        let stores: Vec<Name> = access.stores.iter().map(Name::new).collect();
        let network = Arc::new(Connector::new(&access).unwrap());
        let driver = Driver::connect(network, &stores, Options { timeout: PATIENCE, seed: 0 }).await.unwrap();
        Clients {
            access,
            driver,
            record: Record::default(),
            audits: Cell::new(0),
            is_closing: Cell::new(false),
        }
    }

    async fn transfer(&self, seed: u64) {
        let random = &mut SmallRng::seed_from_u64(seed);
        while !self.is_closing.get() {
            self.record.transfer(&self.driver, random).await;
            sleep(PAUSE).await;
        }
    }

    async fn audit(&self) {
        while !self.is_closing.get() {
            assert_eq!(self.query(TOTAL).await, [[DEPOSITED.to_string()]]);
            self.audits.update(|audits| audits + 1);
        }
    }

    /// Tries again for as long as a dead store is to blame.
    async fn query(&self, query: &str) -> Vec<Vec<String>> {
        loop {
            match async { Client::connect(&self.access, PATIENCE).await?.rows(query).await }.await {
                Ok(rows) => return rows.into_iter().map(|row| row.into_iter().flatten().collect()).collect(),
                Err(error) => assert!(error.is_unavailable(), "{query}: {error}"),
            }
            sleep(PAUSE).await;
        }
    }

    /// Waits for some more transfers and audits.
    async fn await_progress(&self) {
        let (transfers, audits) = (self.record.acknowledged(), self.audits.get());
        while self.record.acknowledged() < transfers + 40 || self.audits.get() < audits + 3 {
            sleep(PAUSE).await;
        }
    }

    /// A store that has started counts toward no majority until its replicas have recovered.
    async fn await_recovery(&self) {
        for address in &self.access.stores {
            while !self.has_recovered(address).await {
                sleep(PAUSE).await;
            }
        }
    }

    async fn has_recovered(&self, address: &str) -> bool {
        let Ok(status) = self.driver.status(address).await else { return false };
        let voters = status.replicas.iter().filter(|replica| replica.role != ReplicaRole::Recovering);
        voters.count() == self.driver.map().partitions.len()
    }

    /// Waits until no money is in flight.
    async fn books(&self) -> Books {
        let is_settled = "SELECT (SELECT count(*) FROM sys.debits) = (SELECT count(*) FROM sys.credits)";
        while self.query(is_settled).await != [["t"]] {
            sleep(PAUSE).await;
        }
        let accounts = self.query("SELECT account, balance FROM sys.accounts").await;
        Books {
            balances: accounts.iter().map(|row| (Name::new(&row[0]), row[1].parse().unwrap())).collect(),
            debits: self.bookings("SELECT transfer, payer, amount FROM sys.debits").await,
            credits: self.bookings("SELECT transfer, account, amount FROM sys.credits").await,
        }
    }

    async fn bookings(&self, query: &str) -> Vec<Booking> {
        let booking = |row: Vec<String>| Booking {
            transfer: TransferId(row[0].parse().unwrap()),
            account: Name::new(&row[1]),
            amount: row[2].parse().unwrap(),
        };
        self.query(query).await.into_iter().map(booking).collect()
    }
}

async fn kill_each_store_in_turn(folder: &Path, stores: &mut Vec<Store>, clients: &Clients) {
    for position in 0..stores.len() {
        clients.await_recovery().await;
        clients.await_progress().await;
        drop(stores.remove(position));
        clients.await_progress().await;
        stores.insert(position, Store::start(folder, position + 1));
    }
    clients.await_recovery().await;
    clients.is_closing.set(true);
}

#[tokio::test]
async fn sql_finds_all_the_money_while_stores_are_killed() {
    let folder = tempfile::tempdir().unwrap();
    let mut stores = start_cluster(folder.path(), 9301);
    let story = async {
        let clients = Clients::connect(folder.path()).await;
        open_accounts(&clients.driver).await;
        let tellers = join_all((0..TELLERS).map(|seed| clients.transfer(seed)));
        tokio::join!(tellers, clients.audit(), kill_each_store_in_turn(folder.path(), &mut stores, &clients));
        clients.record.judge(&clients.books().await).unwrap();
        println!("{} transfers, {} audits", clients.record.acknowledged(), clients.audits.get());
    };
    timeout(3 * PATIENCE, story).await.expect("the bank has stalled");
}

#[test]
fn the_program_makes_a_transfer() {
    let folder = tempfile::tempdir().unwrap();
    let _stores = start_cluster(folder.path(), 9311);
    let run = |command: &str| run(folder.path(), &command.split(' ').collect::<Vec<_>>());
    run("open ada");
    run("open bob");
    assert_eq!(run("deposit ada 100"), "100");
    run("transfer ada bob 30");
    assert_eq!(run("balance ada"), "70");
    assert_eq!(run("sql"), "100");
}
