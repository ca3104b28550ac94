//! Finding a store's SQL port, and getting in.
//!
//! An access file holds no password. Its certificate gets one from any store, on the store's own port.
//! Only a store that has the [current map](tablestack_driver::discovery) is asked, so never a retired one.

use crate::client::{Client, Error, failure, write};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};
use pgwire::messages::PgWireBackendMessage as Told;
use pgwire::messages::startup::{
    Authentication, PasswordMessageFamily, SASLInitialResponse, SASLResponse, SslRequest, Startup,
};
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use serde::{Deserialize, Serialize};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tablestack_driver::{Driver, Error as DriverError, Options};
use tablestack_net::{Access, ConnectError, Connector, Service};
use tablestack_wire::Name;
use tablestack_wire::cluster::Store;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

/// The stores accept any.
const DATABASE: &str = "tablestack";
/// How long one store is given to let a client in.
const ANSWERS_WITHIN: Duration = Duration::from_secs(2);

/// What a store tells a client that has shown its certificate.
#[derive(Clone, Serialize, Deserialize)]
pub struct Login {
    pub port: u16,
    pub http_port: u16,
    pub password: String,
}

/// One store's answer to a client that wants to log in.
struct Offer {
    store: Name,
    host: String,
    login: Login,
    is_in_touch: bool,
}

/// How other clients get in.
pub struct Directions {
    /// The host and SQL port of every store that answers, in the order in which to try them.
    addresses: Vec<(String, u16)>,
    /// Those stores' HTTP ports, as `host:port`.
    pub http: Vec<String>,
    pub password: String,
}

impl Directions {
    /// For libpq, SQLAlchemy and asyncpg. asyncpg binds no channel, and needs the file of the [`authority`](Access::authority_of_stores_pem).
    /// In this mode libpq does without that file, on a machine that lacks it.
    pub fn url(&self, authority: &Path) -> String {
        format!("{}&{}", self.libpq_url(&format!(":{}", self.password)), trust(authority))
    }

    pub fn url_without_password(&self) -> String {
        self.libpq_url("")
    }

    /// SQLAlchemy can read several hosts only among the parameters.
    fn libpq_url(&self, password: &str) -> String {
        let hosts = self.list(|host, _| host.trim_matches(['[', ']']).into());
        let (user, ports) = (user_of(&self.password), self.list(|_, port| port.to_string()));
        format!(
            "postgresql://{user}{password}@/{DATABASE}?host={hosts}&port={ports}&sslmode=require&channel_binding=require"
        )
    }

    /// For node-postgres. It takes one host, and without `uselibpqcompat` it would want a certificate for that host's name.
    pub fn node_url(&self, authority: &Path) -> String {
        let first = self.addresses.first().map_or(String::new(), |(host, port)| format!("{host}:{port}"));
        format!(
            "postgresql://{}:{}@{first}/{DATABASE}?uselibpqcompat=true&sslmode=verify-ca&{}",
            user_of(&self.password),
            self.password,
            trust(authority)
        )
    }

    pub fn jdbc_url(&self) -> String {
        let (addresses, password) = (self.list(|host, port| format!("{host}:{port}")), &self.password);
        let login = format!("user={}&password={password}", user_of(password));
        format!("jdbc:postgresql://{addresses}/{DATABASE}?{login}&sslmode=require&channelBinding=require")
    }

    fn list(&self, item: impl Fn(&str, u16) -> String) -> String {
        Vec::from_iter(self.addresses.iter().map(|(host, port)| item(host, *port))).join(",")
    }
}

fn trust(authority: &Path) -> String {
    const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'.').remove(b'-').remove(b'_');
    format!("sslrootcert={}", percent_encode(authority.as_os_str().as_encoded_bytes(), ESCAPED))
}

/// A password begins with its credential's id.
fn user_of(password: &str) -> &str {
    password.rsplit_once('-').map_or("", |(user, _)| user)
}

pub async fn directions(access: &Access, patience: Duration) -> Result<Directions, Error> {
    let stores = Stores::find(access, patience).await?;
    let logins = patiently(patience, || async {
        let outcomes = join_all(stores.addresses.iter().map(|store| stores.ask_for_login(store))).await;
        let (logins, failures): (Vec<_>, Vec<_>) = outcomes.into_iter().partition(Result::is_ok);
        if logins.is_empty() {
            failures.into_iter().collect()
        } else {
            logins.into_iter().collect::<Result<Vec<_>, _>>()
        }
    });
    let mut logins = logins.await?;
    // libpq tries them in this order.
    logins.sort_by_key(|offer| !offer.is_in_touch);
    let password = logins.first().map_or("", |offer| &offer.login.password);
    let agreeing = || logins.iter().filter(|offer| offer.login.password == password);
    Ok(Directions {
        addresses: agreeing().map(|Offer { host, login, .. }| (host.clone(), login.port)).collect(),
        http: agreeing().map(|Offer { host, login, .. }| format!("{host}:{}", login.http_port)).collect(),
        password: password.into(),
    })
}

impl Client {
    /// Logs in at whichever store answers first, and at one that is cut off from the others only if no other answers.
    pub async fn connect(access: &Access, patience: Duration) -> Result<Client, Error> {
        let stores = Stores::find(access, patience).await?;
        patiently(patience, || async { stores.accept(stores.first_offer().await?).await }).await
    }

    /// A session in which to run the latest statements again, if they have failed because this one's store is cut off
    /// from the others.
    pub async fn elsewhere(&self, failure: &Error, access: &Access, patience: Duration) -> Option<Client> {
        let own = self.store.as_ref().filter(|_| self.could_run_elsewhere && failure.invites_repeat())?;
        let stores = Stores::find(access, patience).await.ok()?;
        if stores.ask_for_login(own).await.is_ok_and(|offer| offer.is_in_touch) {
            return None;
        }
        stores.accept(stores.first_offer().await.ok().filter(|offer| offer.is_in_touch)?).await.ok()
    }

    async fn log_in(connector: &Connector, address: &str, password: &str) -> Result<Client, Error> {
        let mut socket = TcpStream::connect(address).await?;
        tablestack_net::keep_watch(&socket)?;
        write(&mut socket, SslRequest::new()).await?;
        socket.read_u8().await?;
        let mut client = Client::over(connector.secure(socket).await?);
        let mut startup = Startup::new();
        startup.parameters.insert("user".into(), user_of(password).into());
        write(&mut client.socket, startup).await?;

        let mut scram = ScramSha256::new(password.as_bytes(), ChannelBinding::unsupported());
        loop {
            let reply = match client.receive().await? {
                Told::Authentication(Authentication::SASL(_)) => {
                    let first =
                        SASLInitialResponse::new(SCRAM_SHA_256.into(), Some(scram.message().to_vec().into()));
                    PasswordMessageFamily::SASLInitialResponse(first)
                }
                Told::Authentication(Authentication::SASLContinue(challenge)) => {
                    scram.update(&challenge)?;
                    PasswordMessageFamily::SASLResponse(SASLResponse::new(scram.message().to_vec().into()))
                }
                Told::BackendKeyData(key) => {
                    client.key = Some((address.into(), key));
                    continue;
                }
                Told::ErrorResponse(error) => return Err(failure(&error.fields)),
                Told::ReadyForQuery(_) => return Ok(client),
                _ => continue,
            };
            write(&mut client.socket, reply).await?;
        }
    }
}

/// The stores at which a client may log in.
struct Stores {
    connector: Connector,
    driver: Driver,
    addresses: Vec<Name>,
}

impl Stores {
    /// Those of the access file that have not been removed, or else all members.
    async fn find(access: &Access, timeout: Duration) -> Result<Stores, Error> {
        let connector = Connector::new(access).map_err(|error| Error::Unreachable(error.to_string()))?;
        let mut addresses: Vec<_> = access.stores.iter().map(Name::from).collect();
        let options = Options { timeout, seed: RandomState::new().hash_one(()) };
        let connected = Driver::connect(Arc::new(connector.clone()), &addresses, options);
        let driver = connected.await.map_err(|error| match error {
            DriverError::Refused(refusal) => Error::Barred(refusal),
            DriverError::Unreachable { cause, .. } | DriverError::Rejected(cause) => {
                Error::Unreachable(cause)
            }
            error => Error::Unreachable(error.to_string()),
        })?;
        let map = driver.map();
        let is_retired = |address: &Name| {
            map.store_at(address).is_none() && map.stores.values().any(|store| store.address == *address)
        };
        addresses.retain(|address| !is_retired(address));
        if addresses.is_empty() {
            addresses.extend(map.members().map(|(_, store)| store.address.clone()));
        }
        Ok(Stores { connector, driver, addresses })
    }

    async fn first_offer(&self) -> Result<Offer, Error> {
        let mut asked: FuturesUnordered<_> =
            self.addresses.iter().map(|store| self.ask_for_login(store)).collect();
        let mut best = Err(Error::Unreachable("no store is listed".into()));
        while let Some(outcome) = asked.next().await {
            match outcome {
                Ok(offer) if offer.is_in_touch => return Ok(offer),
                outcome => best = best.or(outcome),
            }
        }
        best
    }

    async fn accept(&self, offer: Offer) -> Result<Client, Error> {
        let Offer { store, host, login: Login { port, password, .. }, .. } = offer;
        let mut client =
            promptly(Client::log_in(&self.connector, &format!("{host}:{port}"), &password)).await?;
        (client.store, client.history) = (Some(store), self.driver.map().history());
        Ok(client)
    }

    async fn ask_for_login(&self, store: &str) -> Result<Offer, Error> {
        promptly(async {
            let connection = self.connector.connect_to(store, Service::SqlLogin).await;
            let mut connection = connection.map_err(|error| match error {
                error if !error.is_permanent() => io::Error::other(error).into(),
                ConnectError::Refused(refusal) => Error::Barred(refusal),
                error => Error::Unreachable(error.to_string()),
            })?;
            let login = connection.reader.receive().await.map_err(io::Error::other)?;
            let status = self.driver.status(store).await.map_err(io::Error::other)?;
            let map = self.driver.map();
            if map.is_far_ahead_of(status.map_version)
                || map.is_foreign_to(status.history)
                || map.disowns(&status.map)
            {
                return Err(io::Error::other(format!("{store} has an old map")).into());
            }
            let is_in_touch = status.is_in_touch() && status.ailment.is_none();
            Ok(Offer { store: store.into(), host: Store::host_of(store).into(), login, is_in_touch })
        })
        .await
    }
}

async fn promptly<T>(work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    timeout(ANSWERS_WITHIN, work).await.map_err(io::Error::from)?
}

async fn patiently<T, F>(patience: Duration, attempt: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let started = Instant::now();
    loop {
        match attempt().await {
            Err(Error::Broken(cause)) if started.elapsed() >= patience => {
                return Err(Error::Unreachable(cause.to_string()));
            }
            Err(Error::Broken(_)) => sleep(Duration::from_millis(100)).await,
            outcome => return outcome,
        }
    }
}
