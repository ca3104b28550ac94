//! Small calls that watch rather than load: a pulse on every partition, witnesses beside each store, and
//! a watch on the machine itself.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use tablestack_client::Client;

use crate::record::{SECOND, What};
use crate::trial::{Trial, sleep_ms};

pub async fn run(trial: &Trial) -> Result<()> {
    let client = trial.cluster.client().await?;
    let homes = mailboxes(trial, &client, "pulse");
    let pulses = homes.iter().flat_map(|home| [false, true].map(|it| pulse(trial, &client, home, it)));
    let pulses = join_all(pulses);
    let witnesses = try_join_all((0..trial.cluster.stores.len()).map(|store| witness(trial, store)));
    tokio::try_join!(async { Ok(pulses.await) }, witnesses, watch_machine(trial))?;
    Ok(())
}

/// A mailbox on each work partition.
fn mailboxes(trial: &Trial, client: &Client, prefix: &str) -> Vec<(u16, String)> {
    let map = client.map();
    let names = (0..).map(|number| format!("{prefix}-{number}"));
    let homes = names.map(|name| (map.home_of(&name).0, name));
    (1..=trial.cluster.partitions)
        .filter_map(|partition| homes.clone().find(|(home, _)| *home == partition))
        .collect()
}

/// A send that names its sender needs that name's partition too.
async fn pulse(trial: &Trial, client: &Client, (partition, mailbox): &(u16, String), names_sender: bool) {
    let mailbox = client.mailbox(mailbox);
    while trial.goes_on() {
        let began = trial.recorder.now();
        let sent = match names_sender {
            true => mailbox.send("pulse", "").await,
            false => mailbox.post("pulse", &[Default::default()]).await,
        };
        trial.recorder.add(began, What::Pulse { partition: *partition, answered: sent.is_ok() });
        sleep_ms(100).await;
    }
}

/// Keeps asking one store about every partition, also when the others have long elected new leaders.
async fn witness(trial: &Trial, store: usize) -> Result<()> {
    let client = &trial.cluster.client_beside(store).await?.with_timeout(Duration::from_millis(400));
    let ask = async |mailbox: String, write: bool| {
        let mailbox = client.mailbox(&mailbox);
        while trial.goes_on() {
            let began = trial.recorder.now();
            let answered = if write {
                mailbox.post("witness", &[Default::default()]).await.is_ok()
            } else {
                mailbox.peek(1).await.is_ok()
            };
            trial.recorder.add(began, What::Witness { store, write, answered });
            sleep_ms(300).await;
        }
    };
    let homes = mailboxes(trial, client, "witness").into_iter();
    join_all(homes.flat_map(|(_, mailbox)| [ask(mailbox.clone(), false), ask(mailbox, true)])).await;
    Ok(())
}

/// Notes when a nap and an fsync of the harness's own take long, which no fault of the cluster explains.
async fn watch_machine(trial: &Trial) -> Result<()> {
    let file = Arc::new(File::create(trial.cluster.folder.join("machine"))?);
    while trial.goes_on() {
        let (began, file) = (trial.recorder.now(), file.clone());
        sleep_ms(100).await;
        tokio::task::spawn_blocking(move || {
            file.write_all_at(&began.to_le_bytes(), 0).and_then(|()| file.sync_data())
        })
        .await??;
        if trial.recorder.now() - began > SECOND / 3 {
            trial.recorder.add(began, What::Hiccup);
        }
    }
    Ok(())
}
