//! What a client knows of the bank: its procedures, and how they refuse.
//!
//! Each procedure is for the [home](tablestack_wire::cluster::ClusterMap::home_of) of the first account that it names.
//! Amounts are in cents.

use serde::{Deserialize, Serialize};
use tablestack_wire::procedure::{Call, Read, ServiceId};
use tablestack_wire::{Name, numbers, procedures, refusals};

pub const BANK: ServiceId = ServiceId(1);

pub const MAX_NAME_BYTES: usize = 64;
/// All that may be deposited on one partition. There are at most 2^16 partitions, so no balance can overflow.
pub const MAX_DEPOSITED: u64 = 1 << 46;

/// Opens an account, with nothing in it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Open {
    pub account: Name,
}

/// Pays money in, and returns the new balance.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deposit {
    pub account: Name,
    pub amount: u64,
}

/// Returns once the money has left the payer. It reaches the payee soon after, or comes back if there is none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transfer {
    pub payer: Name,
    pub payee: Name,
    pub amount: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Balance {
    pub account: Name,
}

procedures! {
    service BANK;
    0: Open -> (), needs Write to "open accounts";
    1: Deposit -> u64, needs Write to "deposit money";
    2: Transfer -> TransferId, needs Write to "transfer money";
    3: Balance -> u64, needs Read to "read balances";
}

// The defaults suit these: each call is small, and takes effect once however often the driver retries it.
impl Call for Open {}
impl Call for Deposit {}
impl Call for Transfer {}
impl Read for Balance {}

numbers! {
    /// The top 16 bits are the payer's partition, and the rest are a serial number there.
    TransferId(u64);
}

refusals! {
    pub enum BankRefusal as Declined {
        #[error("that account exists already")]
        AccountExists,
        #[error("there is no such account")]
        NoSuchAccount,
        #[error("the account has only {balance} cents")]
        InsufficientFunds { balance: u64 },
        #[error("the bank cannot hold that much money")]
        TooMuchMoney,
    }
}

refusals! {
    /// The rules that no correct client breaks.
    pub enum BankMisuse as Malformed {
        #[error("an account's name has 1 to {MAX_NAME_BYTES} bytes")]
        BadName,
        #[error("this partition is not the account's home")]
        NotItsHome,
    }
}
