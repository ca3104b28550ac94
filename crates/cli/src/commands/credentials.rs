//! `tablestack credentials`

use crate::bootstrap::{STORE_FILE, StoreFile};
use crate::global::ACCESS_FILE;
use crate::issuer::{self, Issuer};
use crate::spreading::{silent_holders, unaware_stores};
use crate::{Exit, Global, OrExit, block_on, output, revoked};
use futures::future::join_all;
use serde_json::json;
use std::collections::BTreeSet;
use std::fs::File;
use std::path::{Path, PathBuf};
use tablestack_net::{Access, Connector, Credential, Role};
use tablestack_protocol::admin::Revoke;
use tablestack_protocol::cluster::{ClusterMap, GetMap};
use tablestack_protocol::limits::MAX_REVOKED;
use tablestack_protocol::roles::Right;
use tablestack_protocol::steering::{JoinTeam, SteeringMisuse};
use tablestack_protocol::{Name, PartitionId};

/// Issue, list and revoke credentials
///
/// An observer reads files, jobs and tables. A submitter also writes files and mail, and submits and
/// steers jobs. A worker runs tasks. An admin does all of that, and changes the cluster. A store holds
/// the data. A holder keeps the bytes of large files.
#[derive(clap::Args)]
pub struct Args {
    /// The folder that `up` or `init` made; to issue, the one with authority.toml [default: that of the access file]
    #[arg(long, global = true)]
    dir: Option<PathBuf>,
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Write a new credential to NAME.toml in that folder. The cluster need not be running
    Issue {
        /// observer, submitter, worker, admin, store or holder
        role: Role,
        /// Who or what it is for
        #[arg(value_parser = name)]
        name: String,
        /// The team that this submitter belongs to for good. This needs the cluster, and an admin's access file
        #[arg(long, value_parser = super::team::name)]
        team: Option<Name>,
    },
    /// Show what has been issued, and what has been revoked
    List,
    /// Revoke a credential for good, and end its connections
    Revoke {
        /// Its name or its id
        credential: String,
    },
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let is_named = args.dir.is_some();
    let folder = args.dir.map_or_else(|| global.folder(), Ok)?;
    let global = &global.or_cluster_in(&folder);
    require_one_cluster(&folder, global)?;
    match args.verb {
        Verb::Issue { role, name, team } => issue(&folder, role, &name, team, global),
        Verb::List => block_on(list(&folder, global)),
        Verb::Revoke { credential } => {
            block_on(revoke(&folder, is_named, find(&folder, &credential, global)?, global))
        }
    }
}

/// Names are looked up in the folder, and the rest is done through the access file, which may come from the environment.
pub fn require_one_cluster(folder: &Path, global: &Global) -> anyhow::Result<()> {
    let Ok(access) = global.access() else { return Ok(()) };
    let named = Issuer::load(folder).map(|issuer| issuer.authority.cluster().to_owned());
    let named = named.or_else(|_| Access::load(&folder.join(ACCESS_FILE)).map(|access| access.cluster));
    if named.is_ok_and(|named| named != access.cluster) {
        let (file, folder) = (global.access_file()?, folder.display());
        let advice = "name that one's access file with --cluster, or unset TABLESTACK_CLUSTER";
        let why = format!("{} is of another cluster than {folder}; {advice}", file.display());
        return Err(Exit::Usage.because(why));
    }
    Ok(())
}

fn issue(folder: &Path, role: Role, name: &str, team: Option<Name>, global: &Global) -> anyhow::Result<()> {
    if team.is_some() && role != Role::Submitter {
        return Err(Exit::Usage.because(SteeringMisuse::NotASubmitter.to_string()));
    }
    let _alone = File::open(folder).and_then(|file| file.lock().map(|()| file));
    let (mut issuer, file) = (Issuer::load(folder)?, format!("{name}.toml"));
    let path = folder.join(&file);
    if issuer.has_used(&file) {
        return Err(Exit::Usage.because(format!("the name {name} has been used; choose another")));
    }
    let revoked = known_revocations(folder, issuer.authority.cluster(), global)?;
    let revoked_stores =
        revoked.iter().filter(|it| it.role == Role::Store).map(ToString::to_string).collect();
    let access = if role == Role::Store {
        let home = if folder.join(STORE_FILE).exists() { folder.into() } else { global.folder()? };
        let mut store = StoreFile::load(&home.join(STORE_FILE)).or_exit(Exit::Usage)?;
        store.access = issuer.authority.issue(role, store.access.stores)?;
        store.access.revoked = revoked_stores;
        issuer.record(&file, &store.access)?;
        issuer::save(folder, &file, |path| store.save(path))?;
        store.access
    } else {
        let mut access = issuer.authority.issue(role, global.access()?.stores)?;
        access.revoked = revoked_stores;
        // It joins before its file exists, so that it is never used outside its team.
        if let Some(team) = team {
            block_on(join(JoinTeam { credential: access.credential()?, team }, global))?;
        }
        issuer.record(&file, &access)?;
        issuer::save(folder, &file, |path| Ok(access.save(path)?))?;
        access
    };
    match global.json {
        true => output::json(&json!({ "name": name, "id": access.credential()?.to_string(), "file": path })),
        false => output::line(path.display().to_string()),
    }
}

/// A new file names the revoked stores. Beside an authority in a safe place, only the cluster may know them.
fn known_revocations(folder: &Path, cluster: &str, global: &Global) -> anyhow::Result<BTreeSet<Credential>> {
    let mut all = revoked::read(folder, cluster)?;
    if revoked::belongs_in(folder, false) {
        return Ok(all);
    }
    let beside = global.folder()?;
    all.extend(revoked::read(&beside, cluster)?);
    if !revoked::belongs_in(&beside, false) {
        let why = "the new file must name the revoked stores, so this needs the cluster, or a copy of its list `revoked`";
        match block_on(async { Ok(global.client().await?.read(PartitionId::MAP, GetMap).await?) }) {
            Ok(map) => all.extend(map.revoked),
            Err(_) if revoked::belongs_in(folder, true) => {}
            Err(error) => return Err(error.context(why)),
        }
    }
    Ok(all)
}

async fn join(join: JoinTeam, global: &Global) -> anyhow::Result<()> {
    let client = global.client().await?;
    client.require_format_14()?;
    client.call(PartitionId::MAP, join).await?;
    super::team::await_rights(&client, false).await
}

/// An authority that has been put in a safe place leaves the start of its list beside the access file.
fn issued(folder: &Path, global: &Global) -> anyhow::Result<BTreeSet<(String, Credential)>> {
    let mut all = BTreeSet::from_iter(issuer::issued_in(folder)?);
    if let Some(beside) = global.folder().ok().filter(|beside| issuer::has_issued(beside)) {
        all.extend(issuer::issued_in(&beside)?);
    }
    Ok(all)
}

async fn list(folder: &Path, global: &Global) -> anyhow::Result<()> {
    let issued = issued(folder, global)?;
    let listed = revoked::read(folder, &global.access()?.cluster)?;
    let map = global.client().await?.read(PartitionId::MAP, GetMap).await?;
    let rows = issued.into_iter().map(|(name, credential)| {
        let state = match (map.revoked.contains(&credential), listed.contains(&credential)) {
            (true, _) => "revoked",
            (false, true) => "revoke again",
            (false, false) => "valid",
        };
        let team = map.teams.members.get(&credential).map(Name::to_string).unwrap_or_default();
        [name, credential.role.to_string(), credential.to_string(), state.into(), team]
    });
    let object = |[name, role, id, state, team]: [String; 5]| {
        let team = Some(team).filter(|team| !team.is_empty());
        json!({ "name": name, "role": role, "id": id, "state": state, "team": team })
    };
    match global.json {
        true => output::json(&rows.map(object).collect::<Vec<_>>()),
        false => output::table(["name", "role", "id", "state", "team"], rows),
    }
}

fn find(folder: &Path, name: &str, global: &Global) -> anyhow::Result<Credential> {
    if let Ok(credential) = name.parse() {
        return Ok(credential);
    }
    let why = match Vec::from_iter(issued(folder, global)?.into_iter().filter(|it| it.0 == name))[..] {
        [(_, credential)] => return Ok(credential),
        [] => format!("nothing is named {name}"),
        _ => format!("two credentials are named {name}, so give an id"),
    };
    Err(Exit::Usage.because(format!("{why}; see `tablestack credentials list`")))
}

async fn revoke(
    folder: &Path,
    is_named: bool,
    credential: Credential,
    global: &Global,
) -> anyhow::Result<()> {
    let (access, client) = (global.access()?, global.client().await?);
    if access.credential()? == credential {
        return Err(
            Exit::Usage.because("that is the credential in use; issue another admin, and revoke as that")
        );
    }
    let map = client.read(PartitionId::MAP, GetMap).await?;
    if credential.role == Role::Store {
        require_unused(credential, &Connector::new(&access)?, &map).await?;
    }
    // The list comes first, since the call can take effect though this command is killed or gives up.
    let will_be_taken = access.credential()?.role.may(Right::Administer) && map.revoked.len() < MAX_REVOKED;
    let beside = global.folder()?;
    let folders = [(folder, is_named), (&beside, false)].into_iter();
    let folders = Vec::from_iter(folders.filter(|&(folder, is_named)| revoked::belongs_in(folder, is_named)));
    let list = || {
        anyhow::ensure!(!folders.is_empty(), "{} is not the cluster's folder", folder.display());
        folders.iter().try_for_each(|(folder, _)| revoked::add(folder, &access.cluster, credential))
    };
    let listed = will_be_taken.then(list);
    client.call(PartitionId::MAP, Revoke(credential)).await?;
    let listed = listed.unwrap_or_else(list);
    let mut unaware = unaware_stores(&client, &map, |it| it.revoked.contains(&credential)).await;
    unaware.extend(silent_holders(&client).await?);
    if !unaware.is_empty() {
        tracing::warn!("{} will refuse it only once back in touch with the others", unaware.join(", "));
    }
    if let Err(why) = listed {
        return Err(Exit::Failed.because(format!(
            "{credential} is revoked, but a restore of an earlier backup would let it in again ({why:#}); repeat this \
             command {}",
            revoked::NAME_THE_FOLDER
        )));
    }
    match global.json {
        true => output::json(&json!({ "id": credential.to_string(), "unaware": unaware })),
        false => output::line(format!("Revoked {credential}.")),
    }
}

/// The stores usually share one credential, so to revoke it would end the cluster for good.
async fn require_unused(
    credential: Credential,
    connector: &Connector,
    map: &ClusterMap,
) -> anyhow::Result<()> {
    let connections = join_all(map.members().map(|(_, store)| connector.connect(&store.address))).await;
    for ((_, store), connection) in map.members().zip(connections) {
        if connection.is_ok_and(|connection| connection.peer == credential) {
            let advice = "restart it with another store credential, or remove it, first";
            return Err(Exit::Usage.because(format!("{} runs with that credential; {advice}", store.name)));
        }
    }
    Ok(())
}

fn name(text: &str) -> Result<String, &'static str> {
    let is_plain = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_@".contains(&byte));
    match is_plain && (1..=64).contains(&text.len()) {
        true => Ok(text.into()),
        false => Err("expected up to 64 letters, digits, -, _ or @"),
    }
}
