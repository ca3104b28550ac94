//! A transfer: a debit, a partition message, and a credit.
//!
//! ```text
//! the payer's partition                    the payee's partition
//!
//! Transfer: debit the payer  --- Pay --->  credit the payee,
//!          credit the payer  <- Refund --  or else, if there is no payee
//! ```
//!
//! The two partitions may be the same one. Nothing here needs to know that.

use crate::accounts::{require_home, require_name};
use crate::protocol::{BANK, BankRefusal, Transfer, TransferId};
use crate::tables::{Bank, Credit, Debit};
use serde::{Deserialize, Serialize};
use tablestack_engine::{Handle, Message, OrBroken, Run, Sender, Txn};
use tablestack_wire::procedure::ServiceId;
use tablestack_wire::{Name, Refusal, ensure};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Payment {
    Pay { transfer: TransferId, payee: Name, amount: u64 },
    Refund(TransferId),
}

impl Message for Payment {
    const TO: ServiceId = BANK;
}

impl Run<Bank> for Transfer {
    fn run(self, bank: &mut Bank, txn: &mut Txn) -> Result<TransferId, Refusal> {
        let Transfer { payer, payee, amount } = self;
        require_home(txn, &payer)?;
        require_name(&payee)?;
        let account = bank.accounts.get_mut(&payer).ok_or(BankRefusal::NoSuchAccount)?;
        ensure(amount <= account.balance, BankRefusal::InsufficientFunds { balance: account.balance })?;
        // A partition message cannot be refused, so it is the sender that holds back.
        let destination = txn.map().home_of(&payee);
        ensure(!txn.streams.is_congested(destination), Refusal::Busy)?;

        account.balance -= amount;
        let transfer = bank.new_transfer_id(txn);
        bank.debits.insert(transfer, Debit { payer, payee: payee.clone(), amount });
        txn.send(destination, &Payment::Pay { transfer, payee, amount });
        Ok(transfer)
    }
}

impl Handle<Bank> for Payment {
    fn handle(self, bank: &mut Bank, txn: &mut Txn, from: Sender) {
        match self {
            Payment::Pay { transfer, payee, amount } => {
                if bank.credit(transfer, payee, amount).is_none() {
                    txn.send(from.partition, &Payment::Refund(transfer));
                }
            }
            // An unsafe recovery may have lost the debit, and then the payer still has the money.
            Payment::Refund(transfer) if txn.has_lost_entries() && !bank.debits.contains(&transfer) => {}
            Payment::Refund(transfer) => {
                bank.refund(transfer).or_broken("a refund has a debit, and the payer's account is open");
            }
        }
    }
}

impl Bank {
    fn new_transfer_id(&mut self, txn: &Txn) -> TransferId {
        self.last_serial += 1;
        TransferId(u64::from(txn.here().0) << 48 | self.last_serial)
    }

    /// Returns `None`, and changes nothing, if there is no such account.
    fn credit(&mut self, transfer: TransferId, account: Name, amount: u64) -> Option<()> {
        self.accounts.get_mut(&account)?.balance += amount;
        self.credits.insert(transfer, Credit { account, amount });
        Some(())
    }

    fn refund(&mut self, transfer: TransferId) -> Option<()> {
        let Debit { payer, amount, .. } = self.debits.get(&transfer)?.clone();
        self.credit(transfer, payer, amount)
    }
}
