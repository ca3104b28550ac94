//! The flags that say what a worker has, and how they combine with what its machine has.

use crate::global::size;
use anyhow::ensure;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use tablestack_protocol::limits::MAX_GPUS;
use tablestack_protocol::outside::Url;
use tablestack_protocol::resources::{Amounts, Equipment, GPU, check_label, check_resource};
use tablestack_protocol::{Format, Name};
use tablestack_worker::Outfit;

#[derive(Clone, Debug, Default, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct EquipmentFlags {
    /// The memory that each worker has for tasks, such as 64G [default: an even share of the machine's]
    #[arg(long, value_name = "SIZE", value_parser = megabytes)]
    memory: Option<u32>,
    /// The scratch room that each worker has for tasks, such as 500G [default: an even share of what is free at its start]
    #[arg(long, value_name = "SIZE", value_parser = megabytes)]
    disk: Option<u32>,
    /// Something that each worker has a count of, such as gpu=2 or licence=4 [default: a share of the machine's GPUs]
    #[arg(long, value_name = "NAME=COUNT", value_parser = resource)]
    resource: Vec<(Name, u32)>,
    /// A label that tasks can ask for, such as avx512
    #[arg(long, value_name = "NAME", value_parser = label)]
    label: Vec<Name>,
    /// An s3:// or file:// folder whose contents tasks may name as inputs and outputs [default: none]
    #[arg(long, value_name = "PREFIX")]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub outside: Vec<Url>,
}

pub struct Machine {
    memory_mb: u64,
    disk_mb: u64,
    gpus: Vec<String>,
}

impl Machine {
    pub fn find(scratch: &Path) -> Machine {
        // The folder may have yet to be made.
        let disk =
            scratch.ancestors().chain([Path::new(".")]).find_map(|folder| rustix::fs::statvfs(folder).ok());
        let disk_mb = disk.map_or(0, |disk| disk.f_bavail.saturating_mul(disk.f_frsize) >> 20);
        let memory = tablestack_sandbox::allowed_memory().min(tablestack_store::machine_memory());
        Machine { memory_mb: memory >> 20, disk_mb, gpus: tablestack_sandbox::find_gpus() }
    }
}

impl EquipmentFlags {
    pub fn arguments(&self) -> impl Iterator<Item = String> {
        let resources = self.resource.iter().map(|(name, count)| format!("--resource={name}={count}"));
        let labels = self.label.iter().map(|label| format!("--label={label}"));
        let labels = labels.chain(self.outside.iter().map(|prefix| format!("--outside={prefix}/")));
        let sizes = [("memory", self.memory), ("disk", self.disk)].into_iter();
        sizes.filter_map(|(flag, size)| Some(format!("--{flag}={}M", size?))).chain(resources).chain(labels)
    }

    /// The outfits of some of `all` the workers that share a machine.
    pub fn outfits(
        &self,
        machine: &Machine,
        workers: Range<usize>,
        all: usize,
    ) -> anyhow::Result<Vec<Outfit>> {
        let (resources, found) = (distinct(&self.resource)?, machine.gpus.len());
        let stated = resources.get(GPU).map(|&count| count as usize);
        if let Some(each) = stated {
            ensure!(each <= MAX_GPUS as usize, "--resource gpu={each}: a worker has at most {MAX_GPUS} GPUs");
            ensure!(
                found == 0 || each * all <= found,
                "--resource gpu={each} is for each worker, which makes {}, but this machine has {found}",
                each * all
            );
        }
        let gpus_of = |worker: usize| -> Option<Vec<String>> {
            let positions = match stated {
                Some(each @ 1..) => worker * each..(worker + 1) * each,
                None if found > 0 => (worker * found).div_ceil(all)..((worker + 1) * found).div_ceil(all),
                _ => return None,
            };
            let name =
                |position: usize| machine.gpus.get(position).cloned().unwrap_or_else(|| position.to_string());
            Some(positions.take(MAX_GPUS as usize).map(name).collect())
        };
        let outfit = |worker| {
            let (gpus, mut resources) = (gpus_of(worker), resources.clone());
            resources.insert(GPU.into(), gpus.as_ref().map_or(0, Vec::len) as u32);
            resources.retain(|_, count| *count > 0);
            let share = |whole: u64| (whole / all as u64).try_into().unwrap_or(u32::MAX);
            let memory_mb = self.memory.unwrap_or(share(machine.memory_mb));
            let disk_mb = self.disk.unwrap_or(share(machine.disk_mb));
            let labels = self.label.iter().cloned().chain(self.outside.iter().map(Url::label)).collect();
            let equipment = Equipment {
                amounts: Amounts { memory_mb, resources, disk_mb },
                labels,
                ..Equipment::default()
            };
            // The cluster's format is not known yet.
            Format::CURRENT.during(|| equipment.check())?;
            Ok(Outfit { equipment, gpus })
        };
        workers.map(outfit).collect()
    }
}

pub fn distinct(resources: &[(Name, u32)]) -> anyhow::Result<BTreeMap<Name, u32>> {
    let mut distinct = BTreeMap::new();
    for (name, count) in resources {
        ensure!(distinct.insert(name.clone(), *count).is_none(), "--resource has {name} twice");
    }
    Ok(distinct)
}

/// A size must have its unit, since Slurm would read a bare number as megabytes and others as bytes.
pub fn megabytes(text: &str) -> Result<u32, String> {
    if !text.ends_with(char::is_alphabetic) {
        return Err("a size needs a unit, as in 500M or 8G".into());
    }
    let megabytes = u32::try_from(size(text)?.div_ceil(1 << 20)).ok().filter(|&megabytes| megabytes > 0);
    megabytes.ok_or_else(|| "expected a size from 1M to 4095T".into())
}

pub fn resource(text: &str) -> Result<(Name, u32), String> {
    let parsed = text.split_once('=').and_then(|(name, count)| Some((name, count.parse().ok()?)));
    let (name, count) = parsed.ok_or("expected a name and a whole number, such as gpu=1")?;
    check_resource(name).map(|()| (name.into(), count))
}

pub fn label(text: &str) -> Result<Name, String> {
    check_label(text).map(|()| text.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shares(found: &str, stated: Option<u32>, workers: usize) -> anyhow::Result<Vec<Option<String>>> {
        let machine = Machine {
            memory_mb: 1200,
            disk_mb: 0,
            gpus: found.split_whitespace().map(String::from).collect(),
        };
        let flags = EquipmentFlags {
            resource: Vec::from_iter(stated.map(|count| (GPU.into(), count))),
            ..Default::default()
        };
        let outfits = flags.outfits(&machine, 0..workers, workers)?;
        assert_eq!(outfits.iter().map(|outfit| outfit.equipment.amounts.memory_mb).sum::<u32>(), 1200);
        Ok(outfits.into_iter().map(|outfit| Some(outfit.gpus?.concat())).collect())
    }

    #[test]
    fn workers_on_one_machine_share_no_gpu_and_no_memory() {
        let each = |names: &[&str]| Vec::from_iter(names.iter().map(|names| Some(names.to_string())));
        assert_eq!(shares("a b c", None, 2).unwrap(), each(&["ab", "c"]));
        assert_eq!(shares("a", None, 3).unwrap(), each(&["a", "", ""]));
        assert_eq!(shares("a b c", Some(1), 2).unwrap(), each(&["a", "b"]));
        assert_eq!(shares("", Some(2), 2).unwrap(), each(&["01", "23"]));
        assert_eq!(shares("a", Some(0), 1).unwrap(), [None]);
        assert!(shares("a b c", Some(2), 2).is_err());
    }
}
