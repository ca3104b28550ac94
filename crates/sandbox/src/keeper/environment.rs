//! The variables that a program gets beside the worker's and its task's.

use std::env;
use std::ffi::OsStr;
use std::path::Path;
use tablestack_protocol::programs::{Command, default_variables};
use tablestack_worker::sandbox::{GPU_VARIABLES, MEMORY_VARIABLE, SLOTS_VARIABLE};

/// These replace the worker's variables, and the task's own replace these.
pub fn defaults<'a>(command: &'a Command, temporary: &'a Path) -> Vec<(&'static str, &'a OsStr)> {
    let of_task = |name: &str| command.env.iter().rfind(|(it, _)| it == name).map(|(_, value)| &**value);
    let is_set = |name: &str| of_task(name).is_some() || env::var_os(name).is_some_and(|it| !it.is_empty());

    let unless_set = default_variables(of_task(SLOTS_VARIABLE), is_set);
    let folders = ["TMP", "TEMP"].into_iter().filter(|name| is_set(name)).chain(["TMPDIR"]);
    let folders = folders.map(|name| (name, temporary.as_os_str()));
    unless_set.into_iter().map(|(name, value)| (name, value.as_ref())).chain(folders).collect()
}

pub fn has(command: &Command, variable: &str) -> bool {
    command.env.iter().any(|(name, _)| name == variable)
}

/// The bytes that the command's program may have.
pub fn memory_limit(command: &Command) -> Option<u64> {
    let (_, megabytes) = command.env.iter().rfind(|(name, _)| name == MEMORY_VARIABLE)?;
    Some(u64::from(megabytes.parse::<u32>().ok()?) << 20)
}

/// The GPUs that the worker has given to the command's program.
pub fn gpus(command: &Command) -> Vec<&str> {
    let [_, variable] = GPU_VARIABLES;
    let list = command.env.iter().rfind(|(name, _)| name == variable);
    list.map_or("", |(_, list)| list).split_terminator(',').collect()
}
