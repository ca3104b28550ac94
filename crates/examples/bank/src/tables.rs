//! The bank's tables on one partition. This declaration also gives their checkpoints and their columns in SQL.

use crate::protocol::TransferId;
use serde::{Deserialize, Serialize};
use tablestack_tables::{Row, Tables, Tree};
use tablestack_wire::{Name, Time};

/// The bank's counters.
#[derive(Clone, Default, Tables)]
pub struct Bank {
    /// The accounts whose home the partition is.
    #[table(key(account))]
    pub accounts: Tree<Name, Account>,
    /// Each transfer that has taken money from one of those accounts.
    #[table(key(transfer))]
    pub debits: Tree<TransferId, Debit>,
    /// Each transfer whose money has come to one of those accounts.
    #[table(key(transfer))]
    pub credits: Tree<TransferId, Credit>,
    /// All that has been deposited on the partition.
    pub deposited: u64,
    /// The serial number of the partition's latest transfer.
    pub(crate) last_serial: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub struct Account {
    /// In cents.
    pub balance: u64,
    /// When it was opened.
    pub opened_at: Time,
}

#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub struct Debit {
    /// The account that the money has left.
    pub payer: Name,
    /// The account that it is for.
    pub payee: Name,
    /// In cents.
    pub amount: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub struct Credit {
    /// The payee, or the payer if the money was refunded.
    pub account: Name,
    /// In cents.
    pub amount: u64,
}
