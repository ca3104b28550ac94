//! A bank: an example of a service that needs the database, and nothing of the operating system.
//!
//! Accounts are spread over the work partitions by the hash of their names. A transaction has only one partition, so a
//! transfer takes two: the payer's partition books a *debit* and sends a partition message, and the payee's partition
//! books a *credit*. The database delivers that message exactly once, whatever fails in between.
//!
//! Money is in flight while its debit has no credit. A global snapshot never holds a credit without its debit, so
//! [one query](TOTAL) always finds all the money that was deposited.
//!
//! From the bottom up: `protocol` is what clients know, `tables` is what is stored, and `accounts` and `transfers` are
//! the procedures. This file lists them for the database.

mod accounts;
mod protocol;
mod tables;
mod transfers;

pub use protocol::*;
pub use tables::{Account, Bank, Credit, Debit};
pub use transfers::Payment;

use std::sync::LazyLock;
use tablestack_engine::{Application, Occasion, Service, Stored, System, Txn, check};
use tablestack_wire::procedure::ServiceId;
use tablestack_wire::repair::Phase;

/// The money in accounts and the money in flight, in SQL.
pub const TOTAL: &str = "
    SELECT sum(amount) FROM (
        SELECT balance AS amount FROM sys.accounts
        UNION ALL
        SELECT amount FROM sys.debits WHERE transfer NOT IN (SELECT transfer FROM sys.credits)
    ) AS money";

/// What a store runs. The bank is its only service, so the bank's tables are all of its tables.
pub static APPLICATION: LazyLock<Application> =
    LazyLock::new(|| Application::of::<Bank>("bank").service(|bank| bank, |bank, txn| (bank, txn)).build());

impl Service for Bank {
    const ID: ServiceId = BANK;
    const PROCEDURES: &[Stored<Bank>] = &[
        Stored::call::<Open>(),
        Stored::call::<Deposit>(),
        Stored::call::<Transfer>(),
        Stored::read::<Balance>(),
        Stored::message::<Payment>(),
    ];
    type Context<'a> = &'a mut Txn;

    /// After an unsafe recovery, no transfer may get the id of one that was lost.
    fn on(&mut self, txn: &mut Txn, occasion: Occasion) {
        if occasion == Occasion::Repair(Phase::End) {
            self.last_serial = txn.repair.leap(self.last_serial);
        }
    }

    fn check(&self, system: &System) -> Result<(), String> {
        for (name, _) in self.accounts.iter() {
            check!(system.map().home_of(name) == system.here(), "account {name} is not at its home");
        }
        let held: u64 = self.accounts.iter().map(|(_, account)| account.balance).sum();
        let debited: u64 = self.debits.iter().map(|(_, debit)| debit.amount).sum();
        let credited: u64 = self.credits.iter().map(|(_, credit)| credit.amount).sum();
        check!(held + debited == self.deposited + credited, "the books do not balance");
        Ok(())
    }
}
