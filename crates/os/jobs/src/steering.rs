//! Pausing a job, changing its priority, and the teams to which jobs belong.

use crate::messages::PartOrder;
use crate::tables::{JobRow, Jobs};
use tablestack_engine::{Run, Txn};
use tablestack_protocol::cluster::{ClusterMap, PartitionKind};
use tablestack_protocol::jobs::{JobRefusal, JobState};
use tablestack_protocol::outside::COPIES;
use tablestack_protocol::roles::Role;
use tablestack_protocol::steering::{
    Change, JoinTeam, MAX_MEMBERS, MAX_TEAMS, MAX_WEIGHT, NoteBytes, PRIORITIES, SetTeam, SteerJob, Steering,
    SteeringMisuse, SteeringRefusal,
};
use tablestack_protocol::teams::{Directory, OF_ADMINS, RESCUED, Team, Teams, TicketKey, top_of};
use tablestack_protocol::{Format, Name, Refusal, Time, ensure};

impl Run<Jobs> for SteerJob {
    fn run(self, jobs: &mut Jobs, txn: &mut Txn) -> Result<u32, Refusal> {
        ensure(txn.format().has::<14>(), SteeringRefusal::NeedsUpgrade)?;
        let row = jobs.row(self.job)?;
        row.job.owner.admit(txn.caller())?;
        ensure(row.job.state == JobState::Running, JobRefusal::Is(row.job.state))?;
        let Steering { team, terms, .. } = &row.job.steering;
        if let Change::Priority(priority) = self.change {
            ensure(PRIORITIES.contains(&priority), SteeringMisuse::Priority)?;
            let ceiling = terms.max_priority.unwrap_or(i8::MAX);
            ensure(priority <= ceiling, SteeringRefusal::AboveCeiling { team: team.clone(), ceiling })?;
        }

        row.steer(txn, |steering| match self.change {
            Change::Pause => steering.paused = true,
            Change::Resume => steering.paused = false,
            Change::Priority(priority) => steering.priority = Some(priority),
        });
        let what = match self.change {
            Change::Pause => "paused".into(),
            Change::Resume => "resumed".into(),
            Change::Priority(priority) => format!("given priority {priority}"),
        };
        txn.log_command("job_steered", row.job.name.clone(), &what);
        Ok(row.job.steering.version)
    }
}

impl Run<Jobs> for SetTeam {
    fn run(self, jobs: &mut Jobs, txn: &mut Txn) -> Result<Team, Refusal> {
        let mut map = map_for_teams(txn)?;
        let team = map.teams.rows.entry(self.name.clone()).or_default();
        let has_more_room = self.max_bytes.is_some_and(|new| new.is_none() || new > team.max_bytes);
        *team = Team {
            weight: self.weight.unwrap_or(team.weight),
            max_slots: self.max_slots.unwrap_or(team.max_slots),
            max_priority: self.max_priority.unwrap_or(team.max_priority),
            max_bytes: self.max_bytes.unwrap_or(team.max_bytes),
        };
        let team = *team;
        ensure((1..=MAX_WEIGHT).contains(&team.weight), SteeringMisuse::Weight)?;
        ensure(team.max_priority.is_none_or(|it| PRIORITIES.contains(&it)), SteeringMisuse::Priority)?;
        match self.directory {
            Some(Some((name, key))) => close(&mut map.teams, &self.name, name, key, txn.now())?,
            Some(None) => map.teams.directories.retain(|_, it| it.team != self.name),
            None => {}
        }
        close_copies(&mut map.teams);
        let own = map.teams.directories.iter_mut().find(|(_, it)| it.team == self.name);
        let directory = own.map(|(name, directory)| {
            directory.is_full &= !has_more_room;
            format!("/{name}")
        });
        jobs.commit_teams(txn, map)?;

        let ceilings = [
            team.max_slots.map(i128::from),
            team.max_priority.map(i128::from),
            team.max_bytes.map(i128::from),
        ];
        let [slots, priority, bytes] = ceilings.map(|it| it.map_or("none".into(), |it| it.to_string()));
        let (weight, directory) = (team.weight, directory.unwrap_or("none".into()));
        let what = format!(
            "set to weight {weight}, slots {slots}, priority {priority}, bytes {bytes}, directory {directory}"
        );
        txn.log_command("team_changed", self.name.clone(), &what);
        Ok(team)
    }
}

/// A team that has a directory gets no other, since that would open the first without a word.
fn close(
    teams: &mut Teams,
    team: &Name,
    name: Name,
    key: TicketKey,
    now: Time,
) -> Result<(), SteeringRefusal> {
    match teams.directories.iter().find(|(other, it)| (**other == name) != (it.team == *team)) {
        Some((other, it)) => {
            Err(SteeringRefusal::HasDirectory { team: it.team.clone(), directory: other.clone() })
        }
        None if teams.directories.contains_key(&name) => Ok(()),
        None if name.starts_with(RESCUED) && Format::in_force().has::<15>() => {
            Err(SteeringRefusal::HasDirectory { team: OF_ADMINS.into(), directory: name })
        }
        None => {
            teams.directories.insert(name, Directory { team: team.clone(), is_full: false });
            teams.key.get_or_insert(key);
            teams.closed_at = now.max(Time(teams.closed_at.0.saturating_add(1)));
            Ok(())
        }
    }
}

/// The copies of outside outputs may be any team's, so they are closed to all while some team has a directory.
fn close_copies(teams: &mut Teams) {
    teams.directories.remove(top_of(COPIES));
    if !teams.directories.is_empty() {
        teams.directories.insert(top_of(COPIES).into(), Directory { team: OF_ADMINS.into(), is_full: false });
    }
}

impl Run<Jobs> for NoteBytes {
    fn run(self, _: &mut Jobs, txn: &mut Txn) -> Result<(), Refusal> {
        let mut map = map_for_teams(txn)?;
        for (name, bytes) in self.0 {
            let now_full = map.teams.ceiling_of(&name).is_some_and(|most| bytes >= most);
            let Some(Directory { team, is_full }) = map.teams.directories.get_mut(&name) else { continue };
            if std::mem::replace(is_full, now_full) != now_full {
                let kind = if now_full { "team_full" } else { "team_has_room" };
                let detail = match bytes == u64::MAX && txn.format().has::<15>() {
                    true => format!(
                        "/{name} has too many directories to count; delete some, or raise --sql-memory"
                    ),
                    false => format!("/{name} has {bytes} bytes"),
                };
                txn.log_event(kind, team.clone(), detail);
            }
        }
        txn.commit_map(map);
        Ok(())
    }
}

impl Run<Jobs> for JoinTeam {
    fn run(self, jobs: &mut Jobs, txn: &mut Txn) -> Result<(), Refusal> {
        let mut map = map_for_teams(txn)?;
        ensure(self.credential.role == Role::Submitter, SteeringMisuse::NotASubmitter)?;
        if let Some(team) = map.teams.members.insert(self.credential, self.team.clone()) {
            return ensure(team == self.team, SteeringRefusal::HasTeam(team));
        }
        map.teams.rows.entry(self.team.clone()).or_default();
        jobs.commit_teams(txn, map)?;
        txn.log_command("team_changed", self.team.clone(), &format!("given the member {}", self.credential));
        Ok(())
    }
}

fn map_for_teams(txn: &Txn) -> Result<ClusterMap, Refusal> {
    txn.require_kind(PartitionKind::Map)?;
    ensure(txn.format().has::<14>(), SteeringRefusal::NeedsUpgrade)?;
    Ok(txn.map().clone())
}

impl Jobs {
    fn commit_teams(&mut self, txn: &mut Txn, map: ClusterMap) -> Result<(), Refusal> {
        let fits = map.teams.rows.len() <= MAX_TEAMS && map.teams.members.len() <= MAX_MEMBERS;
        ensure(fits, SteeringMisuse::TooMany)?;
        txn.commit_map(map);
        let running = self.rows.iter().filter(|(_, row)| row.job.state == JobState::Running);
        for job in Vec::from_iter(running.map(|&(job, _)| job)) {
            self.row(job)?.follow_team(txn);
        }
        Ok(())
    }
}

impl JobRow {
    /// Gives the job the present terms of its owner's team.
    pub(crate) fn follow_team(&mut self, txn: &mut Txn) {
        if let Some((team, &terms)) = self.job.owner.0.and_then(|owner| txn.map().teams.of(owner)) {
            let team = team.clone();
            self.steer(txn, |steering| (steering.team, steering.terms) = (team, terms));
        }
    }

    /// Tells the job's partitions, if anything has changed.
    pub(crate) fn steer(&mut self, txn: &mut Txn, change: impl FnOnce(&mut Steering)) {
        let before = self.job.steering.clone();
        change(&mut self.job.steering);
        if self.job.steering != before {
            self.job.steering.version = before.version.saturating_add(1);
            self.tell_parts(txn, PartOrder::Steer(self.job.id, self.job.steering.clone()));
        }
    }
}
