//! `tablestack dashboard`

use crate::bootstrap::OBSERVER_FILE;
use crate::{Exit, Global, OrExit, block_on, output};
use tablestack_net::{Access, Role};
use tablestack_sql::client;

/// Print a link that signs in to the dashboard
///
/// The link holds an observer's password: that of the access file, or else of the observer.toml beside it.
#[derive(clap::Args)]
pub struct Args {
    /// Print only the password, which also lets Prometheus read /metrics
    #[arg(long)]
    password: bool,
    /// Print only the certificate by which a browser or Prometheus can know the stores
    #[arg(long, conflicts_with = "password")]
    authority: bool,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    if args.authority {
        return output::line(global.access()?.authority_pem().trim_end());
    }
    let access = observer(global)?;
    let directions =
        block_on(async { client::directions(&access, global.timeout).await.map_err(super::sql::with_exit) })?;
    let urls: Vec<_> = directions.http.iter().map(|address| tablestack_web::url(address)).collect();
    let link = tablestack_web::link(urls.first().map_or("", String::as_str), &directions.password);
    match (global.json, args.password) {
        (true, _) => output::json(
            &serde_json::json!({ "link": link, "stores": urls, "password": directions.password }),
        ),
        (false, true) => output::line(directions.password),
        (false, false) => output::line(link),
    }
}

fn observer(global: &Global) -> anyhow::Result<Access> {
    let own = global.access()?;
    if own.credential()?.role == Role::Observer {
        return Ok(own);
    }
    let file = global.folder()?.join(OBSERVER_FILE);
    if !file.exists() {
        let advice = "name one with --cluster; `tablestack credentials issue observer NAME` makes one";
        return Err(Exit::Usage.because(format!("the dashboard needs an observer's access file; {advice}")));
    }
    // The other file is the one that is told of stores that have joined.
    let mut observer = Access::load(&file).or_exit(Exit::Usage)?;
    observer.stores = own.stores;
    Ok(observer)
}
