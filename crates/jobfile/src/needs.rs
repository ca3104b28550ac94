//! The fields of a line that say what its task needs of a worker, beside slots.

use crate::exec::Named;
use crate::json::{Whole, shorten};
use serde::Deserialize;
use std::collections::BTreeSet;
use tablestack_protocol::Name;
use tablestack_protocol::limits::MAX_RESOURCE_NAMES;
use tablestack_protocol::resources::{Amounts, Demand, Needs, check_label, check_resource};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NeedsFields {
    pub memory_mb: Option<Whole<u32>>,
    pub max_memory_mb: Option<Whole<u32>>,
    pub disk_mb: Option<Whole<u32>>,
    pub resources: Option<Named<Whole<u32>>>,
    pub labels: Option<Vec<Name>>,
}

impl NeedsFields {
    pub fn into_needs(self) -> Result<Needs, String> {
        if let NeedsFields {
            memory_mb: None,
            max_memory_mb: None,
            disk_mb: None,
            resources: None,
            labels: None,
        } = self
        {
            return Ok(Needs::default());
        }
        let (memory_mb, max_memory_mb) = match (self.memory_mb, self.max_memory_mb) {
            (Some(Whole(0)), _) => {
                return Err("`memory_mb` must be 1 or more; leave it out for no limit".into());
            }
            (None, Some(_)) => {
                return Err("`max_memory_mb` needs `memory_mb`, which the first attempt gets".into());
            }
            (Some(Whole(first)), Some(Whole(most))) if most < first => {
                return Err(format!("`max_memory_mb` must be at least `memory_mb`, which is {first}"));
            }
            (first, most) => (first.unwrap_or_default().0, most.unwrap_or_default().0),
        };
        let (Named(resources), labels) =
            (self.resources.unwrap_or_default(), self.labels.unwrap_or_default());
        if resources.len().max(labels.len()) > MAX_RESOURCE_NAMES {
            return Err(format!("`resources` and `labels` may each have at most {MAX_RESOURCE_NAMES} names"));
        }
        for name in resources.keys() {
            check_resource(name).map_err(|rule| format!("`resources` has {:?}: {rule}", shorten(name)))?;
        }
        for label in &labels {
            check_label(label).map_err(|rule| format!("`labels` has {:?}: {rule}", shorten(label)))?;
        }
        let resources = resources.into_iter().map(|(name, Whole(count))| (name.into(), count)).collect();
        let amounts = Amounts { memory_mb, resources, disk_mb: self.disk_mb.unwrap_or_default().0 };
        Ok(Demand { amounts, labels: labels.into_iter().collect(), max_memory_mb }.into())
    }
}

/// The needs of a task whose line has the fields of this JSON object.
pub fn parse_needs(json: &str) -> Result<Needs, String> {
    let fields = serde_path_to_error::deserialize(&mut serde_json::Deserializer::from_str(json));
    fields.map_err(|error| error.to_string()).and_then(NeedsFields::into_needs)
}

/// Refuses a resource that is not among those that are `known`.
pub fn require_known(needs: &Needs, known: &BTreeSet<Name>) -> Result<(), String> {
    let Some(name) = needs.amounts.resources.keys().find(|&name| !known.contains(name)) else {
        return Ok(());
    };
    Err(format!(
        "`resources` has {name:?}, which no worker has; mend the name, or first start a worker with --resource {name}=COUNT"
    ))
}
