//! Tables that have gained a column, a variable and a table in format 12 read what format 11 wrote.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tablestack_tables::{
    AnyTables, Array, Cell, DeltaWriter, Fold, Kind, LoadError, MemoryPages, Persist, Row, Sample, Shared,
    Tables, Tree, weigh_unpacking,
};
use tablestack_wire::limits::MAX_PAGE_BYTES;
use tablestack_wire::{Format, Since};

const OLD: Format = Format(11);

/// Declares the tables, with the fields that a version adds to a row and to a group.
macro_rules! version {
    ($name:ident { $($column:tt)* } { $($member:tt)* }) => {
        mod $name {
            use super::*;

            #[derive(Clone, Default, Serialize, Deserialize, Row)]
            pub struct Account {
                pub balance: u64,
                $($column)*
                pub note: Bytes,
            }

            #[derive(Clone, Default, Tables)]
            pub struct Branch {
                pub opened: u32,
                $($member)*
                #[table(key(holder))]
                pub accounts: Tree<u32, Account, 16>,
                #[table(key(number))]
                pub numbered: Array<Account>,
            }

            impl Fold for Branch {
                type Summary = u32;

                fn summary(&self) -> &u32 {
                    &self.opened
                }
            }

            #[derive(Clone, Default, Tables)]
            pub struct Bank {
                #[tables(key(branch))]
                pub branches: BTreeMap<u8, Shared<Branch>>,
            }

            /// It has a folded branch, an open one, and one with a large page.
            #[allow(clippy::needless_update, reason = "one version has more fields")]
            pub fn bank() -> Bank {
                let mut bank = Bank::default();
                for (number, count, note_bytes) in [(0, 3, 1), (1, 200, 1), (2, 1, MAX_PAGE_BYTES)] {
                    let branch = bank.branches.entry(number).or_default();
                    for holder in 0..count {
                        let note = vec![1; note_bytes].into();
                        let account = Account { balance: holder.into(), note, ..Account::default() };
                        *branch.numbered.edit(holder) = account.clone();
                        branch.accounts.insert(holder, account);
                        branch.opened += 1;
                    }
                }
                bank.branches.get_mut(&0).unwrap().fold();
                bank
            }
        }
    };
}

version!(old {} {});
version!(new {
    #[serde(with = "Since::<12>")]
    pub overdraft: i64,
} {
    #[since(12)]
    pub closed: u32,
    #[since(12)]
    #[table(key(holder), value(amount))]
    pub loans: Tree<u32, u64>,
});

fn saved(tables: &impl Persist) -> MemoryPages {
    let mut disk = MemoryPages::default();
    disk.save(tables);
    disk
}

fn old_disk() -> MemoryPages {
    OLD.during(|| saved(&old::bank()))
}

fn sample(tables: &impl Persist) -> Sample {
    Sample::of(tables, 0, usize::MAX)
}

#[test]
fn an_older_checkpoint_is_loaded_with_defaults() {
    let loaded: new::Bank = old_disk().load().unwrap();
    assert_eq!(loaded.digest(), new::bank().digest());
    assert_eq!(loaded.branches[&1].accounts.get(&7).unwrap().balance, 7);
}

#[test]
fn an_older_page_is_sampled_like_a_new_one_and_stays_packed() {
    let loaded: new::Bank = old_disk().load().unwrap();
    assert_eq!(sample(&loaded), sample(&new::bank()));
    assert!(weigh_unpacking(|| loaded.branches[&1].accounts.contains(&7)).1 > 0);
}

#[test]
fn the_next_checkpoint_keeps_no_older_page() {
    let mut disk = old_disk();
    let loaded: new::Bank = disk.load().unwrap();
    let all_pages = MemoryPages::default().save(&new::bank());
    assert_eq!(disk.save(&loaded), all_pages);
    assert!(disk.save(&loaded) < all_pages / 2);
    assert_eq!(disk.load::<new::Bank>().unwrap().digest(), loaded.digest());
}

#[test]
fn an_older_delta_is_applied() {
    let mut never_in_parts = |_| {};
    let mut writer = DeltaWriter::new(usize::MAX, usize::MAX, &mut never_in_parts);
    OLD.during(|| old::bank().branches[&1].diff(&Shared::default(), &mut writer));
    let applied = Shared::<new::Branch>::default().with_delta(&mut writer.finish().unwrap()).unwrap();
    assert_eq!(applied.digest(), new::bank().branches[&1].digest());
}

#[test]
fn newer_code_writes_an_older_format_on_request() {
    let newer: new::Bank = saved(&new::bank()).load().unwrap();
    let loaded: old::Bank = OLD.during(|| saved(&newer)).load().unwrap();
    assert_eq!(loaded.digest(), old::bank().digest());
    OLD.during(|| assert_eq!((newer.digest(), sample(&newer)), (loaded.digest(), sample(&loaded))));
}

#[test]
fn what_is_new_is_saved_and_shown() {
    let mut branch = new::Branch { closed: 2, ..Default::default() };
    branch.loans.insert(1, 30);
    branch.numbered.edit(0).overdraft = -5;
    let loaded: new::Branch = saved(&branch).load().unwrap();
    assert_eq!((loaded.closed, loaded.loans.get(&1)), (2, Some(&30)));
    assert_eq!(loaded.numbered.get(0).unwrap().cell(1), Cell::Integer(-5));
    assert_eq!(new::Account::columns()[1].kind, Kind::Integer);
}

#[test]
fn a_newer_page_is_refused() {
    let newer = Format(Format::CURRENT.0 + 1).during(|| saved(&new::bank()));
    assert!(matches!(newer.load::<new::Bank>(), Err(LoadError::TooNew(_))));
}

#[test]
fn a_tree_whose_rows_have_grown_must_keep_the_size_of_its_leaves() {
    let disk = saved(&Tree::<u64, u64>::default());
    assert!(matches!(disk.load::<Tree<u64, (u64, u64)>>(), Err(LoadError::Unpinned { leaf_rows: 256, .. })));
    assert!(disk.load::<Tree<u64, (u64, u64), 256>>().is_ok());
}
