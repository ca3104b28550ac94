//! Whether any worker could take a ready task. Only all the work partitions together know that.

use crate::outside::{folder_of, has_label};
use crate::resources::{Equipment, GPU, Needs};
use crate::tasks::Obstacle;
use crate::workers::SetAside;
use crate::{JobId, Name, SessionId};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// Reads what a work partition knows of the workers that have come to it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListWorkers;

/// Asks a work partition whether a wide task that waits for a turn at its worker should be given back. It should if its job
/// is paused there, or if an idle worker there could take it. Since format 15.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShouldReturn {
    pub job: JobId,
    /// Its slots and needs, unless there may be workers that it must avoid.
    pub seeks: Option<(u32, Needs)>,
}

/// Reads a page of a job's ready tasks that are wide or have needs: the largest of each queue.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDemanding {
    pub job: JobId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Demanding {
    pub id: Name,
    pub slots: u32,
    pub needs: Needs,
}

/// A worker's latest stay at one partition. Of all partitions' sightings, that of the latest stay is true.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sighting {
    pub session: SessionId,
    pub slots: u32,
    pub equipment: Equipment,
    /// Whether it is there, or has just been sent on.
    pub is_active: bool,
    pub set_aside: Option<SetAside>,
}

/// One of each kind of the cluster's active workers, widest last.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Workforce(Vec<Sighting>);

impl Workforce {
    /// Takes the sightings of all work partitions.
    pub fn of(sightings: impl IntoIterator<Item = Sighting>) -> Workforce {
        fn kind(sighting: &Sighting) -> (u32, &Equipment, bool) {
            (sighting.slots, &sighting.equipment, sighting.set_aside.is_some())
        }
        let mut sightings = Vec::from_iter(sightings);
        sightings.sort_by_key(|it| (it.session.worker, Reverse(it.session.stay)));
        sightings.dedup_by_key(|it| it.session.worker);
        sightings.retain(|it| it.is_active);
        sightings.sort_by(|one, other| kind(one).cmp(&kind(other)));
        sightings.dedup_by(|one, other| kind(one) == kind(other));
        Workforce(sightings)
    }

    /// The names of the resources that the workers have, and that of GPUs, which is always known.
    pub fn resources(&self) -> BTreeSet<Name> {
        self.0
            .iter()
            .flat_map(|worker| worker.equipment.amounts.resources.keys().cloned())
            .chain([GPU.into()])
            .collect()
    }

    /// Why a ready task of this width and with these needs has no slots.
    pub fn obstacle(&self, width: u32, needs: &Needs) -> Obstacle {
        let mut fitting =
            self.0.iter().filter(|worker| worker.slots >= width && worker.equipment.suits(needs));
        if fitting.clone().any(|worker| worker.set_aside.is_none()) {
            return Obstacle::Slots;
        }
        let widest_worker = self.0.last().map_or(0, |worker| worker.slots);
        match fitting.next_back().and_then(|worker| worker.set_aside.clone()) {
            Some(set_aside) => Obstacle::SoundWorker(set_aside),
            None if width > widest_worker.max(1) => Obstacle::TooWide { widest_worker },
            None if needs.is_empty() => Obstacle::Slots,
            None => Obstacle::Unequipped(self.lack(width, needs)),
        }
    }

    /// Why such a task fits no worker, if it fits none.
    pub fn misfit(&self, width: u32, needs: &Needs) -> Option<String> {
        match self.obstacle(width, needs) {
            Obstacle::TooWide { widest_worker } => {
                Some(format!("it needs {width} slots, and no worker has more than {widest_worker}"))
            }
            Obstacle::Unequipped(lack) => Some(lack),
            _ => None,
        }
    }

    fn lack(&self, width: u32, needs: &Needs) -> String {
        let all = || self.0.iter().map(|worker| &worker.equipment);
        let (memory, most) =
            (needs.amounts.memory_mb, all().map(|it| it.amounts.memory_mb).max().unwrap_or(0));
        if memory > most {
            return format!("it needs {memory} MB of memory, and no worker has more than {most} MB");
        }
        let (disk, most) = (needs.amounts.disk_mb, all().map(|it| it.amounts.disk_mb).max().unwrap_or(0));
        if disk > most {
            return format!("it needs {disk} MB of disk, and no worker has more than {most} MB");
        }
        for (name, &count) in &needs.amounts.resources {
            match all().map(|it| it.amounts.count(name)).max().unwrap_or(0) {
                0 => return format!("it needs {name}={count}, and no worker has any"),
                most if most < count => {
                    return format!("it needs {name}={count}, and no worker has more than {most}");
                }
                _ => {}
            }
        }
        match needs.labels.iter().find(|&label| all().all(|it| !has_label(&it.labels, label))) {
            Some(label) if let Some(folder) = folder_of(label) => {
                format!("it needs {folder}, which no worker reaches; start one with --outside {folder}")
            }
            Some(label) => format!("it needs the label {label}, which no worker has"),
            None => format!("it needs slots={width}, {}, and no one worker has all of that", **needs),
        }
    }
}
