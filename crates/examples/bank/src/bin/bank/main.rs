//! The bank as a program: its stores, and a client for them.

mod store;

use clap::{Parser, Subcommand};
use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tablestack_bank::{Balance, Deposit, Open, TOTAL, Transfer};
use tablestack_driver::{Driver, Options};
use tablestack_net::{Access, Connector};
use tablestack_wire::{Name, NodeId};

const PATIENCE: Duration = Duration::from_secs(30);

/// An example service on Tablestack's database
#[derive(Parser)]
struct Arguments {
    /// The folder with the cluster's credentials and data
    #[arg(long, default_value = "bank-data")]
    folder: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Prepare a new cluster, with a store at each HOST:PORT
    Init {
        #[arg(required = true)]
        addresses: Vec<String>,
    },
    /// Run one of its stores, numbered from 1
    Store { number: u32 },
    /// A store starts this to run its SQL sessions
    #[command(name = tablestack_sql::RUNNER_COMMAND, hide = true)]
    SqlRunner,
    #[command(flatten)]
    Client(Request),
}

#[derive(Subcommand)]
enum Request {
    /// Open an account
    Open { account: Name },
    /// Pay cents in
    Deposit { account: Name, amount: u64 },
    /// Move cents from one account to another
    Transfer { payer: Name, payee: Name, amount: u64 },
    /// Print an account's balance
    Balance { account: Name },
    /// Run a query, or else add up all the money
    Sql { query: Option<String> },
}

fn main() -> anyhow::Result<()> {
    let Arguments { folder, command } = Arguments::parse();
    match command {
        Command::Init { addresses } => store::init(&folder, addresses),
        Command::Store { number } => store::serve(&folder, NodeId(number)),
        Command::SqlRunner => Ok(tablestack_sql::run_runner(&store::CATALOG)?),
        Command::Client(request) => ask(&folder, request),
    }
}

#[tokio::main(flavor = "current_thread")]
async fn ask(folder: &Path, request: Request) -> anyhow::Result<()> {
    let access = Access::load(&folder.join(store::CLIENT_ACCESS))?;
    let driver = connect(&access).await?;
    let home = |account: &str| driver.map().home_of(account);
    match request {
        Request::Open { account } => driver.call(home(&account), Open { account }).await?,
        Request::Deposit { account, amount } => {
            println!("{}", driver.call(home(&account), Deposit { account, amount }).await?)
        }
        Request::Transfer { payer, payee, amount } => {
            println!("{}", driver.call(home(&payer), Transfer { payer, payee, amount }).await?)
        }
        Request::Balance { account } => {
            println!("{}", driver.read(home(&account), Balance { account }).await?)
        }
        Request::Sql { query } => print_rows(&access, query.as_deref().unwrap_or(TOTAL)).await?,
    }
    Ok(())
}

async fn connect(access: &Access) -> anyhow::Result<Driver> {
    let stores: Vec<Name> = access.stores.iter().map(Name::new).collect();
    let options = Options { timeout: PATIENCE, seed: RandomState::new().hash_one(()) };
    Ok(Driver::connect(Arc::new(Connector::new(access)?), &stores, options).await?)
}

async fn print_rows(access: &Access, query: &str) -> anyhow::Result<()> {
    let mut session = tablestack_sql_client::Client::connect(access, PATIENCE).await?;
    for row in session.rows(query).await? {
        let cells: Vec<String> = row.into_iter().map(Option::unwrap_or_default).collect();
        println!("{}", cells.join("\t"));
    }
    Ok(())
}
