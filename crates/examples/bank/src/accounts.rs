//! The procedures on one account. Each checks first and writes afterwards, since nothing is ever undone.

use crate::protocol::{Balance, BankMisuse, BankRefusal, Deposit, MAX_DEPOSITED, MAX_NAME_BYTES, Open};
use crate::tables::{Account, Bank};
use tablestack_engine::{Query, Run, System, Txn};
use tablestack_wire::{Refusal, ensure};

impl Run<Bank> for Open {
    fn run(self, bank: &mut Bank, txn: &mut Txn) -> Result<(), Refusal> {
        require_home(txn, &self.account)?;
        ensure(!bank.accounts.contains(&self.account), BankRefusal::AccountExists)?;

        bank.accounts.insert(self.account, Account { balance: 0, opened_at: txn.now() });
        Ok(())
    }
}

impl Run<Bank> for Deposit {
    fn run(self, bank: &mut Bank, txn: &mut Txn) -> Result<u64, Refusal> {
        require_home(txn, &self.account)?;
        ensure(self.amount <= MAX_DEPOSITED - bank.deposited, BankRefusal::TooMuchMoney)?;
        let account = bank.accounts.get_mut(&self.account).ok_or(BankRefusal::NoSuchAccount)?;

        account.balance += self.amount;
        bank.deposited += self.amount;
        Ok(account.balance)
    }
}

impl Query<Bank> for Balance {
    fn answer(&self, bank: &Bank, system: &System) -> Result<u64, Refusal> {
        require_home(system, &self.account)?;
        let account = bank.accounts.get(&self.account).ok_or(BankRefusal::NoSuchAccount)?;
        Ok(account.balance)
    }
}

pub(crate) fn require_name(account: &str) -> Result<(), Refusal> {
    ensure((1..=MAX_NAME_BYTES).contains(&account.len()), BankMisuse::BadName)
}

pub(crate) fn require_home(system: &System, account: &str) -> Result<(), Refusal> {
    require_name(account)?;
    ensure(system.map().home_of(account) == system.here(), BankMisuse::NotItsHome)
}
