//! Frozen tables hand their rows to live ones that have lost and gained a column, a variable and a table.

use serde::{Deserialize, Serialize};
use tablestack_tables::{FrozenTables, LoadError, MemoryPages, Persist, Row, Tables, Tree, hand_over};
use tablestack_wire::format::dropped;
use tablestack_wire::{Format, Since};

const ROWS: u32 = 2000;

#[derive(Clone, Serialize, Deserialize)]
struct OldAccount {
    balance: u32,
    #[serde(serialize_with = "dropped")]
    fax: u32,
}

#[derive(Clone, Default, FrozenTables)]
struct OldBank {
    #[dropped]
    tellers: u32,
    opened: u32,
    #[table]
    #[dropped]
    cheques: Tree<u32, u32>,
    #[table]
    accounts: Tree<u32, OldAccount>,
}

#[derive(Clone, Serialize, Deserialize, Row)]
struct Account {
    /// It makes the rows larger, and so the leaves shorter.
    #[serde(with = "Since::<12>")]
    email: String,
    /// In cents.
    balance: u32,
}

/// A bank.
#[derive(Clone, Default, Tables)]
struct Bank {
    /// The accounts so far.
    opened: u32,
    /// The cards.
    #[since(12)]
    #[table(key(card), value(account))]
    cards: Tree<u32, u32>,
    /// The accounts.
    #[table(key(account))]
    accounts: Tree<u32, Account>,
}

/// Its pages are packed, as after a start.
fn old_bank() -> OldBank {
    let mut bank = OldBank { tellers: 7, opened: ROWS, ..OldBank::default() };
    for number in 0..ROWS {
        bank.cheques.insert(number, 1);
        bank.accounts.insert(2 * number, OldAccount { balance: 2 * number, fax: 5 });
    }
    let mut pages = MemoryPages::default();
    Format::OLDEST.during(|| pages.save(&bank));
    Format::OLDEST.during(|| pages.load()).unwrap()
}

fn take_over<T: Persist + Default>(old: &impl Persist) -> Result<T, LoadError> {
    let mut new = T::default();
    hand_over(|sink| old.save(sink), |source| new.load(source)).map(|()| new)
}

#[test]
fn what_both_formats_have_arrives_and_can_be_changed() {
    let mut bank: Bank = take_over(&old_bank()).unwrap();
    assert_eq!((bank.opened, bank.cards.len()), (ROWS, 0));
    for number in (1..2 * ROWS).step_by(2) {
        bank.accounts.insert(number, Account { email: "new".into(), balance: number });
    }
    let mut pages = MemoryPages::default();
    pages.save(&bank);
    let bank: Bank = pages.load().unwrap();
    let rows = bank.accounts.iter().map(|(number, row)| (*number, row.balance, row.email.is_empty()));
    assert!(rows.eq((0..2 * ROWS).map(|number| (number, number, number % 2 == 0))));
}

#[test]
fn what_is_neither_taken_nor_dropped_is_an_error() {
    #[derive(Default, FrozenTables)]
    struct WithoutAccounts {
        opened: u32,
    }
    #[derive(Default, FrozenTables)]
    struct WithoutOpened {
        #[table]
        accounts: Tree<u32, Account>,
    }
    assert!(take_over::<WithoutAccounts>(&old_bank()).is_err());
    assert!(take_over::<WithoutOpened>(&old_bank()).is_err());
}
