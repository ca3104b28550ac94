//! Writes that must be refused: an observer's, and those of one submitter after another that is revoked.
//!
//! A revoked one is tried on the connections that it had before, and on new ones long afterwards.

use anyhow::{Result, ensure};
use rand::seq::IndexedRandom;
use serde_json::Value;

use crate::cluster::describe;
use crate::record::What;
use crate::trial::{Trial, sleep_ms};

pub async fn run(trial: &Trial) -> Result<()> {
    let (cluster, record) = (&trial.cluster, &trial.recorder);
    let (mut random, mut forbidden) = (trial.random("credentials", 0), vec!["observer".to_string()]);
    record.add(record.now(), What::Forbidden { credential: forbidden[0].clone() });
    for credential in (0..).map(|number| format!("guest-{number}")).take_while(|_| trial.goes_on()) {
        cluster.expect(&format!("credentials issue submitter {credential}")).await?;
        let Ok(client) = cluster.client_as(&credential).await else { continue };
        let client = client.with_timeout(super::IMPATIENT);
        let write = async || {
            let began = record.now();
            let answered = client.mailbox(&credential).send("guest", "").await.is_ok();
            record.add(began, What::Write { credential: credential.clone(), answered });
        };
        write().await;
        if revoke(trial, &credential).await? {
            forbidden.push(credential.clone());
        }
        write().await;
        for credential in forbidden.choose_multiple(&mut random, 4).cloned() {
            let began = record.now();
            let send = format!("mail send {credential} again --timeout 1 --cluster {credential}.toml");
            let answered = cluster.run(&send).await?.status.success();
            record.add(began, What::Write { credential, answered });
            sleep_ms(200).await;
        }
    }
    Ok(())
}

/// Returns whether every store has heard. If one has not, nothing is promised.
async fn revoke(trial: &Trial, credential: &str) -> Result<bool> {
    let began = trial.recorder.now();
    let output = trial.cluster.run_when_available(&format!("credentials revoke {credential} --json")).await?;
    ensure!(output.status.success(), "revoking {credential} failed: {}", describe(&output));
    let all_heard = serde_json::from_slice::<Value>(&output.stdout)?["unaware"] == Value::Array(Vec::new());
    if all_heard {
        trial.recorder.add(began, What::Forbidden { credential: credential.into() });
    }
    Ok(all_heard)
}
