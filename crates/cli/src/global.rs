//! The options that every command takes, and how a command finds its cluster.

use crate::{Exit, OrExit};
use rand::TryRngCore;
use rand::rngs::OsRng;
use std::env;
use std::path::{self, Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::{Client, Options};
use tablestack_net::{Access, Connector};

/// The name of the access file in a cluster's folder.
pub const ACCESS_FILE: &str = "access.toml";
/// Only the folder of a local cluster has this.
pub const SHAPE_FILE: &str = "shape.json";

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Global options")]
pub struct Global {
    /// The cluster's access file [default: that of the default local cluster]
    #[arg(long, global = true, env = "TABLESTACK_CLUSTER", value_name = "FILE")]
    pub cluster: Option<PathBuf>,
    /// Give up after this long without progress
    #[arg(long, global = true, default_value = "30", value_name = "SECONDS", value_parser = seconds)]
    pub timeout: Duration,
    /// Report in JSON
    #[arg(long, global = true)]
    pub json: bool,
}

impl Global {
    pub fn access_file(&self) -> anyhow::Result<PathBuf> {
        self.cluster.clone().map_or_else(|| Ok(default_folder()?.join(ACCESS_FILE)), Ok)
    }

    /// Reads the access file of the cluster that the user means.
    pub fn access(&self) -> anyhow::Result<Access> {
        let path = self.access_file()?;
        if self.cluster.is_none() && !path.exists() {
            let advice = "start one with `tablestack up`, or name an access file with --cluster";
            return Err(Exit::Unavailable.because(format!("there is no local cluster; {advice}")));
        }
        Access::load(&path).or_exit(Exit::Usage)
    }

    /// These options, with the access file in a cluster's folder if they name none.
    pub fn or_cluster_in(&self, folder: &Path) -> Global {
        Global { cluster: self.cluster.clone().or_else(|| Some(folder.join(ACCESS_FILE))), ..self.clone() }
    }

    /// The folder of the local cluster that the user means: `--dir`, or else that of the access file.
    pub fn local_folder(&self, chosen: Option<&Path>) -> anyhow::Result<PathBuf> {
        if let Some(chosen) = chosen {
            return Ok(chosen.into());
        }
        let (folder, file) = (self.folder()?, self.access_file()?);
        if folder.join(SHAPE_FILE).exists() || default_folder().is_ok_and(|default| default == folder) {
            return Ok(folder);
        }
        let advice = "name a folder with --dir, or leave out --cluster and TABLESTACK_CLUSTER";
        Err(Exit::Usage.because(format!("{} is not a local cluster's; {advice}", file.display())))
    }

    /// The folder that the access file is in.
    pub fn folder(&self) -> anyhow::Result<PathBuf> {
        let mut path = path::absolute(self.access_file()?)?;
        path.pop();
        Ok(path)
    }

    /// Connects to the cluster that the user means.
    pub async fn client(&self) -> anyhow::Result<Client> {
        connect(&self.access()?, self.timeout).await
    }
}

/// Connects to the cluster of an access file.
pub async fn connect(access: &Access, timeout: Duration) -> anyhow::Result<Client> {
    let connector = Arc::new(Connector::new(access).or_exit(Exit::Usage)?);
    let addresses: Vec<_> = access.stores.iter().map(Into::into).collect();
    let options = Options { timeout, seed: OsRng.try_next_u64()? };
    Ok(Client::connect(connector, &addresses, options).await?)
}

/// The folder of the default local cluster.
pub fn default_folder() -> anyhow::Result<PathBuf> {
    Ok(data_folder()?.join("local"))
}

/// Where the user's own files of Tablestack are.
pub fn data_folder() -> anyhow::Result<PathBuf> {
    let data = env::var_os("XDG_DATA_HOME").filter(|folder| !folder.is_empty()).map(PathBuf::from);
    data.or_else(|| Some(env::home_dir()?.join(".local/share")))
        .map(|data| data.join("tablestack"))
        .ok_or_else(|| Exit::Usage.because("there is no home folder; pass --dir or --cluster"))
}

/// Parses a flag that is a positive number of seconds.
pub fn seconds(text: &str) -> Result<Duration, String> {
    const YEAR: f64 = 365.0 * 86_400.0;
    match text.parse::<f64>() {
        Ok(seconds) if seconds > 0.0 => Ok(Duration::from_secs_f64(seconds.min(YEAR))),
        _ => Err("expected a positive number of seconds".into()),
    }
}

/// Parses a number of bytes, with an optional K, M, G or T for a power of 1,024.
pub fn size(text: &str) -> Result<u64, String> {
    let unit = text.trim_start_matches(|letter: char| letter.is_ascii_digit() || letter == '.');
    let number = text[..text.len() - unit.len()].parse::<f64>().ok();
    let unit = unit.to_ascii_uppercase();
    let power = ["", "K", "M", "G", "T"].iter().position(|&name| name == unit.trim_end_matches(['I', 'B']));
    let bytes = number.zip(power).map(|(number, power)| number * 1024f64.powi(power as i32));
    bytes
        .filter(|&bytes| bytes < u64::MAX as f64)
        .map(|bytes| bytes as u64)
        .ok_or_else(|| "expected a size such as 512M or 8G".into())
}
