//! The values of those options of `sbatch` that have a grammar of their own.

use crate::launch::Warning;
use crate::record::{JobId, MAX_ARRAY_SIZE};
use crate::units;
use std::collections::BTreeSet;
use tablestack_protocol::Name;
use tablestack_protocol::resources::check_label;

#[derive(Clone, Debug, PartialEq)]
pub struct Array {
    /// In order, and never empty.
    pub indices: Vec<u32>,
    pub at_a_time: Option<u32>,
}

/// Such as `1-9:2,20%3`.
pub fn array(text: &str) -> Result<Array, String> {
    let read = || {
        let (ranges, at_a_time) = match text.split_once('%') {
            Some((ranges, count)) => (ranges, Some(count.parse().ok()?).filter(|&count| count > 0)),
            None => (text, None),
        };
        let mut indices = BTreeSet::new();
        for range in ranges.strip_prefix('[').and_then(|it| it.strip_suffix(']')).unwrap_or(ranges).split(',')
        {
            let (range, step) = range.split_once(':').unwrap_or((range, "1"));
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let (first, last, step): (u32, u32, usize) =
                (first.parse().ok()?, last.parse().ok()?, step.parse().ok()?);
            (first <= last && last < MAX_ARRAY_SIZE && step > 0).then_some(())?;
            indices.extend((first..=last).step_by(step));
        }
        Some(Array { indices: Vec::from_iter(indices), at_a_time })
    };
    read().ok_or_else(|| {
        format!("expected the like of 0-15, 1,3,7 or 1-9:2, with indices below {MAX_ARRAY_SIZE}")
    })
}

#[derive(Clone, Debug, Default)]
pub struct Dependency {
    pub text: String,
    pub after_ok: Vec<JobId>,
    /// Arrays, whose element of the same index must have completed.
    pub after_corresponding: Vec<u64>,
}

pub fn dependency(text: &str) -> Result<Dependency, String> {
    let mut all = Dependency { text: text.into(), ..Dependency::default() };
    for clause in text.split(',').filter(|clause| !clause.is_empty()) {
        let (kind, ids) = clause.split_once(':').unwrap_or_default();
        let ids = || ids.split(':').map(str::parse).collect::<Result<Vec<JobId>, _>>();
        match kind {
            "afterok" => all.after_ok.extend(ids()?),
            "aftercorr" if ids()?.iter().any(|id| id.1.is_some()) => {
                return Err("aftercorr takes whole arrays; for one element, use afterok".into());
            }
            "aftercorr" => all.after_corresponding.extend(ids()?.iter().map(|id| id.0)),
            _ => {
                return Err(
                    "only afterok:JOB[:JOB…] and aftercorr:ARRAY are supported, joined by commas".into()
                );
            }
        }
    }
    Ok(all)
}

/// `[B:]SIGNAL[@SECONDS]`
pub fn warning(text: &str) -> Result<Warning, String> {
    let (flags, rest) = text.split_once(':').unwrap_or(("", text));
    let (signal, lead) = rest.split_once('@').unwrap_or((rest, "60"));
    let lead_seconds = lead.parse().ok().filter(|_| matches!(flags, "" | "B"));
    let lead_seconds = lead_seconds.ok_or("expected [B:]SIGNAL[@SECONDS]")?;
    Ok(Warning { signal: units::signal(signal)? as i32, lead_seconds, is_for_script: flags == "B" })
}

/// Such as `gpu:2`, `gpu:a100` or `licence`. Returns the name, whether a type was given, and the count.
pub fn counted(text: &str) -> Result<(Name, bool, u32), String> {
    let mut parts = Vec::from_iter(text.trim_start_matches("gres/").split(':'));
    let count = parts[1..].last().and_then(|count| amount(count)).map(u32::try_from).transpose();
    let count = count.map_err(|_| "the count is too large")?;
    parts.truncate(parts.len() - usize::from(count.is_some()));
    match parts[..] {
        [name] | [name, _] => check_label(name).map(|()| (name.into(), parts.len() > 1, count.unwrap_or(1))),
        _ => Err("expected NAME[:TYPE][:COUNT]".into()),
    }
}

/// Such as `3` or `2K`.
fn amount(text: &str) -> Option<u128> {
    let (number, unit) = text.split_at(text.find(|it: char| !it.is_ascii_digit()).unwrap_or(text.len()));
    let power = ["", "K", "M", "G", "T", "P"].iter().position(|it| it.eq_ignore_ascii_case(unit))?;
    Some(u128::from(number.parse::<u64>().ok()?) << (10 * power))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arrays_have_lists_steps_and_limits() {
        assert_eq!(array("7,1-5:2,3%2"), Ok(Array { indices: vec![1, 3, 5, 7], at_a_time: Some(2) }));
        assert_eq!(array("[1-2]%1"), array("1,2%1"));
        assert!(["", "3-1", "1-2:0", "1-999999", "1%", "a"].iter().all(|bad| array(bad).is_err()));
    }

    #[test]
    fn a_resource_may_have_a_type_and_a_count() {
        let read =
            ["gpu", "gpu:2", "gpu:a100", "gpu:a100:3"].map(|it| counted(it).map(|it| (it.1, it.2)).unwrap());
        assert_eq!(read, [(false, 1), (false, 2), (true, 1), (true, 3)]);
    }
}
