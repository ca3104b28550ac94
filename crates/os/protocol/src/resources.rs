//! What a worker has and what a task needs, beside slots: memory, scratch room, counted resources such as GPUs, and labels.

use crate::limits::{MAX_ID_BYTES, MAX_RESOURCE_NAMES};
use crate::outside::{folder_of, has_label};
use crate::{Name, Refusal, Since, ensure};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Deref;
use std::sync::Arc;
use tablestack_wire::refusals;

/// The one resource that workers find by themselves, and whose devices a task is told.
pub const GPU: &str = "gpu";

/// Names that other schedulers give to what has a name or a field of its own here.
const MISTAKEN_NAMES: [(&[&str], &str); 3] = [
    (&["gpu", "gpus", "num_gpus", "nvidia_gpu", "cuda"], "GPUs are the resource \"gpu\""),
    (&["mem", "memory", "mem_mb", "memory_mb", "ram"], "memory is given with `memory_mb` or --memory"),
    (&["cpu", "cpus", "num_cpus", "cores", "threads", "slots"], "cores are given with `slots` or --slots"),
];

/// All that is counted, and so can run out.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Amounts {
    /// In units of 2^20 bytes.
    pub memory_mb: u32,
    /// No count is 0.
    pub resources: BTreeMap<Name, u32>,
    /// Scratch room, in the same units as memory.
    #[serde(with = "Since::<14>")]
    pub disk_mb: u32,
}

impl Amounts {
    pub const NONE: Amounts = Amounts { memory_mb: 0, resources: BTreeMap::new(), disk_mb: 0 };

    pub fn is_empty(&self) -> bool {
        self.memory_mb == 0 && self.disk_mb == 0 && self.resources.is_empty()
    }

    pub fn count(&self, resource: &str) -> u32 {
        self.resources.get(resource).copied().unwrap_or(0)
    }

    pub fn covers(&self, other: &Amounts) -> bool {
        self.memory_mb >= other.memory_mb
            && self.disk_mb >= other.disk_mb
            && other.resources.iter().all(|(name, &count)| self.count(name) >= count)
    }

    #[must_use]
    pub fn plus(self, other: &Amounts) -> Amounts {
        self.combine(other, u32::saturating_add)
    }

    /// No amount goes below 0.
    #[must_use]
    pub fn minus(self, other: &Amounts) -> Amounts {
        self.combine(other, u32::saturating_sub)
    }

    /// The larger of each amount.
    #[must_use]
    pub fn at_least(self, other: &Amounts) -> Amounts {
        self.combine(other, u32::max)
    }

    fn combine(mut self, other: &Amounts, operation: impl Fn(u32, u32) -> u32) -> Amounts {
        self.memory_mb = operation(self.memory_mb, other.memory_mb);
        self.disk_mb = operation(self.disk_mb, other.disk_mb);
        for (name, &count) in &other.resources {
            match operation(self.count(name), count) {
                0 => self.resources.remove(name),
                count => self.resources.insert(name.clone(), count),
            };
        }
        self
    }
}

/// What a worker has.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Equipment {
    pub amounts: Amounts,
    pub labels: BTreeSet<Name>,
    /// Its machine's own name, by which it is known to be near a holder.
    #[serde(with = "crate::Since::<14>")]
    pub machine: Name,
}

impl Equipment {
    /// Whether the worker could run such a task, if it ran no other.
    pub fn suits(&self, demand: &Demand) -> bool {
        self.amounts.covers(&demand.amounts) && demand.labels.iter().all(|it| has_label(&self.labels, it))
    }

    pub fn check(&self) -> Result<(), Refusal> {
        check_names(&self.amounts, &self.labels)
    }
}

/// What a task asks of its worker.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Demand {
    pub amounts: Amounts,
    pub labels: BTreeSet<Name>,
    /// An attempt that passes its memory is repeated with more, up to this much.
    pub max_memory_mb: u32,
}

/// A task's [`Demand`]. Most tasks have none, and spend a null pointer and one encoded byte on that.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Needs(Option<Arc<Demand>>);

static NO_DEMAND: Demand = Demand { amounts: Amounts::NONE, labels: BTreeSet::new(), max_memory_mb: 0 };

impl Needs {
    pub const NONE: &Needs = &Needs(None);

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn check(&self) -> Result<(), Refusal> {
        self.0.as_ref().map_or(Ok(()), |demand| check_names(&demand.amounts, &demand.labels))
    }

    /// About the size of the encoding.
    pub fn bytes(&self) -> usize {
        let Some(demand) = &self.0 else { return 0 };
        let numbers = if demand.amounts.disk_mb > 0 { 17 } else { 12 };
        numbers
            + demand.amounts.resources.keys().chain(&demand.labels).map(|name| name.len() + 7).sum::<usize>()
    }
}

impl Deref for Needs {
    type Target = Demand;

    fn deref(&self) -> &Demand {
        self.0.as_deref().unwrap_or(&NO_DEMAND)
    }
}

impl From<Demand> for Needs {
    fn from(mut demand: Demand) -> Needs {
        demand.amounts.resources.retain(|_, count| *count > 0);
        Needs((demand != NO_DEMAND).then(|| Arc::new(demand)))
    }
}

/// Such as `500 MB of memory, gpu=1, label avx512`.
impl fmt::Display for Demand {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Amounts { memory_mb, resources, disk_mb } = &self.amounts;
        let disk = (*disk_mb > 0).then(|| format!("{disk_mb} MB of disk"));
        let memory = (*memory_mb > 0).then(|| format!("{memory_mb} MB of memory"));
        let resources = resources.iter().map(|(name, count)| format!("{name}={count}"));
        let labels = self.labels.iter().map(|label| format!("label {label}"));
        f.write_str(&Vec::from_iter(memory.into_iter().chain(disk).chain(resources).chain(labels)).join(", "))
    }
}

/// What the processes of one attempt have used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_micros: u64,
    pub peak_memory_bytes: u64,
}

/// The error is the rule that the label breaks.
pub fn check_label(label: &str) -> Result<(), String> {
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "_-./:".contains(letter);
    let is_good = (1..=MAX_ID_BYTES).contains(&label.len()) && label.chars().all(is_plain);
    is_good.then_some(()).ok_or_else(|| format!("a name has 1 to {MAX_ID_BYTES} letters, digits and _-./:"))
}

/// The error is the rule that the name breaks, or what was probably meant.
pub fn check_resource(name: &str) -> Result<(), String> {
    let is_among = |names: &[&str]| name != GPU && names.iter().any(|other| name.eq_ignore_ascii_case(other));
    match MISTAKEN_NAMES.iter().find(|(names, _)| is_among(names)) {
        Some((_, advice)) => Err(format!("there is no such resource; {advice}")),
        None => check_label(name),
    }
}

fn check_names(Amounts { resources, .. }: &Amounts, labels: &BTreeSet<Name>) -> Result<(), Refusal> {
    ensure(resources.len().max(labels.len()) <= MAX_RESOURCE_NAMES, ResourceMisuse::TooManyNames)?;
    ensure(resources.values().all(|&count| count > 0), ResourceMisuse::NoCount)?;
    let reaches = |label: &&Name| folder_of(label).is_some();
    ensure(
        crate::Format::in_force().has::<14>() || !labels.iter().any(|it| reaches(&it)),
        ResourceMisuse::NoUrlsYet,
    )?;
    ensure(
        resources.keys().chain(labels.iter().filter(|it| !reaches(it))).all(|name| check_label(name).is_ok()),
        ResourceMisuse::BadName,
    )
}

refusals! {
    pub enum ResourceMisuse as Malformed {
        #[error("a task or a worker has at most {MAX_RESOURCE_NAMES} resources, and as many labels")]
        TooManyNames,
        #[error("a resource's count is at least 1")]
        NoCount,
        #[error("the name of a resource or a label has only letters, digits and _-./:")]
        BadName,
        #[error("s3:// and file:// need format 14; run `tablestack upgrade`")]
        NoUrlsYet,
    }
}
