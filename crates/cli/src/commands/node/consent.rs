//! Giving the stores of this machine the operator's consent to an unsafe recovery, and following the repair.

use super::waiting::POLL;
use crate::survey::{Health, RepairState, RepairView, Survey};
use crate::{Exit, Global};
use std::path::PathBuf;
use std::time::Instant;
use tablestack_protocol::repair::Consent;

/// Renews the consent in these data folders until the recovery has begun.
pub async fn give(global: &Global, folders: &[PathBuf], consent: &Consent) -> anyhow::Result<()> {
    let access = global.access()?;
    let owners = folders.iter().map(|folder| tablestack_store::owner_of(folder, &access.cluster));
    let own = owners.collect::<Result<Vec<_>, _>>()?;
    let (mut told, mut changed_at) = (String::new(), Instant::now());
    loop {
        folders.iter().try_for_each(|folder| tablestack_store::give_consent(folder, consent))?;
        tokio::time::sleep(POLL).await;
        let survey = Survey::take(&access, global.timeout).await?;
        if survey.map.last_unsafe_recovery() > consent.after_recovery {
            return Ok(());
        }
        let survivors = survey.map.members().filter(|(node, _)| !consent.abandoned.contains(node));
        let awaited =
            Vec::from_iter(survivors.filter(|(node, _)| survey.consents.get(node) != Some(consent)));
        let names = |is_own| {
            let those = awaited.iter().filter(|(node, _)| own.contains(node) == is_own);
            Vec::from_iter(those.map(|(_, store)| store.name.as_str())).join(" and ")
        };
        let others = names(false);
        if others != told {
            if !others.is_empty() {
                eprintln!("waiting until this command, naming the same stores, runs for {others} too");
            }
            (told, changed_at) = (others, Instant::now());
        }
        if changed_at.elapsed() > global.timeout {
            let why = match (names(true), &told) {
                (own, _) if !own.is_empty() => {
                    format!("{own} does not seem to run on the folder that --data names")
                }
                (_, others) if others.is_empty() => "the stores do not all reach each other".into(),
                (_, others) => format!(
                    "this command must run for {others} at the same time, each on its own machine; \
                     --timeout gives you longer"
                ),
            };
            return Err(Exit::Unavailable.because(format!("the recovery has not begun: {why}")));
        }
    }
}

/// Shows the repair's progress, and returns its outcome once the cluster serves.
pub async fn follow_repair(global: &Global) -> anyhow::Result<RepairView> {
    let (mut told, mut changed_at) = ((String::new(), 0), Instant::now());
    loop {
        let mut survey = Survey::take(&global.access()?, global.timeout).await?;
        if let Some(done) = survey.repair.take_if(|_| survey.health != Health::Unavailable) {
            return Ok(done);
        }
        match &survey.repair {
            Some(repair) if repair.state == RepairState::Failed => {
                return Err(Exit::Failed.because(repair.to_string()));
            }
            Some(RepairView { state: RepairState::Running, phase, findings }) => {
                if *phase != told.0 {
                    eprintln!("repairing: {phase}");
                }
                if (phase, findings.rows) != (&told.0, told.1) {
                    (told, changed_at) = ((phase.clone(), findings.rows), Instant::now());
                }
            }
            _ => {}
        }
        if changed_at.elapsed() > global.timeout {
            let why = survey.summary();
            return Err(
                Exit::Unavailable.because(format!("the recovery has begun, and makes no progress: {why}"))
            );
        }
        tokio::time::sleep(POLL).await;
    }
}
