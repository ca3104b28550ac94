//! What the clients sent and were told, and whether the bank's tables agree with that in the end.

use rand::Rng;
use rand::rngs::SmallRng;
use std::collections::BTreeMap;
use std::sync::Mutex;
use tablestack_bank::{BankRefusal, Deposit, Open, Transfer, TransferId};
use tablestack_driver::{Driver, Error};
use tablestack_engine::check;
use tablestack_sim_core::world::lock;
use tablestack_wire::{Name, Refusal};

const ACCOUNTS: u64 = 8;
/// Small enough that accounts now and then run dry.
const OPENING_BALANCE: u64 = 10_000;
pub const DEPOSITED: u64 = ACCOUNTS * OPENING_BALANCE;

/// Each transfer has an amount of its own, which is its place in this list. So even one without an answer can be found.
#[derive(Default)]
pub struct Record(Mutex<Vec<(Transfer, Told)>>);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Told {
    Nothing,
    Refused,
    Done(TransferId),
}

/// The rows of a bank that has no money in flight.
#[derive(Default)]
pub struct Books {
    pub balances: BTreeMap<Name, u64>,
    pub debits: Vec<Booking>,
    pub credits: Vec<Booking>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Booking {
    pub transfer: TransferId,
    pub account: Name,
    pub amount: u64,
}

/// The one numbered [`ACCOUNTS`] is never opened.
fn account(number: u64) -> Name {
    format!("account{number}").into()
}

pub async fn open_accounts(driver: &Driver) {
    for account in (0..ACCOUNTS).map(account) {
        let home = driver.map().home_of(&account);
        driver.call(home, Open { account: account.clone() }).await.unwrap();
        driver.call(home, Deposit { account, amount: OPENING_BALANCE }).await.unwrap();
    }
}

impl Record {
    /// Makes one transfer. If this is dropped half way, the transfer stays in doubt.
    pub async fn transfer(&self, driver: &Driver, random: &mut SmallRng) {
        let payer = account(random.random_range(0..ACCOUNTS));
        let payee = account(random.random_range(0..=ACCOUNTS));
        let (number, transfer) = self.begin(payer, payee);
        let told = match driver.call(driver.map().home_of(&transfer.payer), transfer).await {
            Ok(id) => Told::Done(id),
            Err(Error::OutcomeUnknown { .. }) => Told::Nothing,
            Err(Error::Refused(Refusal::Full(_))) => Told::Refused,
            Err(error) if error.is_unavailable() => Told::Refused,
            Err(error) if matches!(error.named(), Some(BankRefusal::InsufficientFunds { .. })) => {
                Told::Refused
            }
            Err(error) => panic!("a transfer failed: {error}"),
        };
        lock(&self.0)[number].1 = told;
    }

    fn begin(&self, payer: Name, payee: Name) -> (usize, Transfer) {
        let mut all = lock(&self.0);
        let transfer = Transfer { payer, payee, amount: all.len() as u64 };
        all.push((transfer.clone(), Told::Nothing));
        (all.len() - 1, transfer)
    }

    pub fn acknowledged(&self) -> usize {
        lock(&self.0).iter().filter(|(_, told)| matches!(told, Told::Done(_))).count()
    }

    /// A transfer took effect once if it was acknowledged, never if it was refused, and otherwise at most once.
    pub fn judge(&self, books: &Books) -> Result<(), String> {
        let mut balances: BTreeMap<_, _> =
            (0..ACCOUNTS).map(|it| (account(it), OPENING_BALANCE as i64)).collect();
        for &(Transfer { ref payer, ref payee, amount }, told) in lock(&self.0).iter() {
            let find =
                |all: &[Booking]| all.iter().filter(|it| it.amount == amount).cloned().collect::<Vec<_>>();
            let (debits, credits) = (find(&books.debits), find(&books.credits));
            let id = match told {
                Told::Done(id) => Some(id),
                Told::Refused => None,
                Told::Nothing => debits.first().map(|debit| debit.transfer),
            };
            let receiver = if balances.contains_key(payee) { payee } else { payer };
            for (found, account, sign) in [(debits, payer, -1), (credits, receiver, 1)] {
                let wanted = id.map(|transfer| Booking { transfer, account: account.clone(), amount });
                check!(found == wanted.as_slice(), "transfer {amount} was told {told:?}, and has {found:?}");
                *balances.get_mut(account).unwrap() += sign * amount as i64 * found.len() as i64;
            }
        }
        let found = books.balances.iter().map(|(name, &balance)| (name.clone(), balance as i64));
        check!(found.eq(balances.clone()), "the balances are {:?}, not {balances:?}", books.balances);
        Ok(())
    }
}
