//! The procedures on one partition, with no cluster around it.

use tablestack_bank::*;
use tablestack_engine::{Database, Header};
use tablestack_wire::cluster::{ClusterMap, Store};
use tablestack_wire::procedure::{Call, CallId, Invocation};
use tablestack_wire::{NodeId, PartitionId, Refusal, codec};

struct Partition {
    database: Database,
    calls: u128,
}

impl Partition {
    /// Partition 1 is the home of every account.
    fn new(partition: u16) -> Partition {
        let map = ClusterMap::bootstrap(vec![Store::new(NodeId(1), "", "")], 1, 1, 0);
        Partition { database: Database::new(&APPLICATION, PartitionId(partition), map), calls: 0 }
    }

    /// Runs an entry with one call.
    fn call<C: Call>(&mut self, call: C) -> Result<C::Output, Refusal> {
        self.calls += 1;
        let id = CallId { at: self.database.now(), nonce: self.calls };
        self.database.begin(Header::default());
        let answer = self.database.call(&Invocation::new(Some(id), &call).0, None);
        self.database.finish();
        self.database.check().unwrap();
        answer.map(|output| codec::decode(&output).unwrap())
    }

    fn balance(&self, account: &str) -> Result<u64, Refusal> {
        let read = APPLICATION.prepare(&Invocation::new(None, &Balance { account: account.into() }))?;
        self.database.read(&read).map(|output| codec::decode(&output).unwrap())
    }
}

fn open(account: &str) -> Open {
    Open { account: account.into() }
}

fn deposit(account: &str, amount: u64) -> Deposit {
    Deposit { account: account.into(), amount }
}

fn transfer(payer: &str, payee: &str, amount: u64) -> Transfer {
    Transfer { payer: payer.into(), payee: payee.into(), amount }
}

#[test]
fn money_reaches_its_payee_or_comes_back() {
    let mut bank = Partition::new(1);
    bank.call(open("ada")).unwrap();
    bank.call(open("bob")).unwrap();
    assert_eq!(bank.call(deposit("ada", 100)), Ok(100));
    bank.call(transfer("ada", "bob", 30)).unwrap();
    bank.call(transfer("ada", "nobody", 70)).unwrap();
    assert_eq!([bank.balance("ada"), bank.balance("bob")], [Ok(70), Ok(30)]);
}

#[test]
fn each_refusal_has_a_name() {
    let mut bank = Partition::new(1);
    bank.call(open("ada")).unwrap();
    bank.call(deposit("ada", 5)).unwrap();
    assert_eq!(bank.call(open("ada")), Err(BankRefusal::AccountExists.into()));
    assert_eq!(bank.call(open("")), Err(BankMisuse::BadName.into()));
    assert_eq!(bank.call(deposit("bob", 1)), Err(BankRefusal::NoSuchAccount.into()));
    assert_eq!(bank.call(deposit("ada", u64::MAX)), Err(BankRefusal::TooMuchMoney.into()));
    assert_eq!(
        bank.call(transfer("ada", "bob", 6)),
        Err(BankRefusal::InsufficientFunds { balance: 5 }.into())
    );
    assert_eq!(bank.balance("bob"), Err(BankRefusal::NoSuchAccount.into()));
    assert_eq!(bank.balance("ada"), Ok(5));
    assert_eq!(Partition::new(0).call(open("ada")), Err(BankMisuse::NotItsHome.into()));
}
