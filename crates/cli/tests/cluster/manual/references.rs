//! The references for commands, limits and job files. That for tables is checked with the SQL cookbook.

use super::{page, repository};
use crate::harness::{Outcome, tablestack};
use clap::{Arg, Command};
use std::collections::BTreeMap;
use std::{env, fs};
use tablestack_protocol::Limit;

const COMMANDS: &str = "docs/commands.md";
const LIMITS: &str = "docs/limits.md";

fn row(argument: &Arg) -> String {
    let help = argument.get_long_help().or(argument.get_help()).map(ToString::to_string).unwrap_or_default();
    let mut remarks = vec![help.split_whitespace().collect::<Vec<_>>().join(" ")];
    if argument.get_action().takes_values() {
        let choices: Vec<_> =
            argument.get_possible_values().iter().map(|it| it.get_name().to_string()).collect();
        remarks.extend((!choices.is_empty()).then(|| format!("[one of: {}]", choices.join(", "))));
        remarks.extend(argument.get_default_values().iter().map(|it| format!("[default: {}]", it.display())));
    }
    remarks.extend(argument.get_env().map(|name| format!("[or ${}]", name.display())));
    format!("| `{argument}` | {} |\n", remarks.join(" ").trim().replace('|', r"\|"))
}

fn table<'a>(arguments: impl Iterator<Item = &'a Arg>) -> String {
    let is_listed = |argument: &&Arg| {
        !argument.is_hide_set() && !["help", "version"].contains(&argument.get_id().as_str())
    };
    let rows: String = arguments.filter(is_listed).map(row).collect();
    if rows.is_empty() { rows } else { format!("\n| argument | meaning |\n| --- | --- |\n{rows}") }
}

fn section(command: &Command, everywhere: &[&Arg], depth: usize) -> String {
    let about = command.get_long_about().or(command.get_about()).map(ToString::to_string).unwrap_or_default();
    let indent = |line: &str| if line.starts_with(' ') { format!("  {line}\n") } else { format!("{line}\n") };
    let (name, about) = (command.get_bin_name().unwrap(), about.lines().map(indent).collect::<String>());
    let mut text = format!("\n{} `{name}`\n\n{about}", "#".repeat(depth));
    if !command.has_subcommands() {
        let usage = command.clone().render_usage().to_string();
        text += &format!("\n    {}\n", usage.trim_start_matches("Usage: "));
        text += &table(command.get_arguments().filter(|argument| !everywhere.contains(argument)));
    }
    text + &sections(command, everywhere, depth + 1)
}

fn sections(parent: &Command, everywhere: &[&Arg], depth: usize) -> String {
    let shown =
        parent.get_subcommands().filter(|command| !command.is_hide_set() && command.get_name() != "help");
    shown.map(|command| section(command, everywhere, depth)).collect()
}

#[test]
fn the_reference_of_commands_is_up_to_date() {
    let mut root = tablestack::command_line();
    root.build();
    let (page, everywhere) = (page(COMMANDS), root.get_arguments().collect::<Vec<_>>());
    let (written, _) = page.split_once("-->\n").unwrap();
    let expected =
        format!("{written}-->\n{}{}", table(root.get_arguments()), sections(&root, &everywhere, 2));
    if env::var_os("UPDATE_DOCS").is_some() {
        return fs::write(repository().join(COMMANDS), expected).unwrap();
    }
    assert!(page == expected, "{COMMANDS} is stale; run UPDATE_DOCS=1 cargo test reference");
}

/// A limit as people write it, such as "64 MiB of weight".
fn amount(&Limit { max, unit, .. }: &Limit) -> String {
    let multiple =
        [(30, "GiB"), (20, "MiB"), (10, "KiB")].into_iter().find(|(bits, _)| max % (1 << bits) == 0);
    match (unit.strip_prefix("bytes"), multiple) {
        (Some(rest), Some((bits, name))) => format!("{} {name}{rest}", max >> bits),
        _ => format!("{max} {unit}"),
    }
}

#[test]
fn the_reference_of_limits_is_up_to_date() {
    let mut amounts = BTreeMap::<_, Vec<_>>::new();
    for limit in tablestack_wire::limits::ALL.iter().chain(tablestack_protocol::limits::ALL) {
        amounts.entry(limit.what).or_default().push(amount(limit));
    }
    let rows: String =
        amounts.iter().map(|(what, all)| format!("| {what} | {} |\n", all.join("; "))).collect();
    let page = page(LIMITS);
    let (written, _) = page.split_once("-->\n").unwrap();
    let expected = format!("{written}-->\n\n| what | at most |\n| --- | --- |\n{rows}");
    if env::var_os("UPDATE_DOCS").is_some() {
        return fs::write(repository().join(LIMITS), expected).unwrap();
    }
    assert!(page == expected, "{LIMITS} is stale; run UPDATE_DOCS=1 cargo test reference");
}

/// The parser lists the fields that it knows when it meets one that it does not.
#[test]
fn the_reference_of_job_files_has_every_field() {
    let places = [
        (r#""?":0"#, "docs/jobs.md", "# The job file"),
        (r#""sim":{"?":0}"#, "docs/jobs.md", "## `sim`"),
        (r#""collect":{"?":0}"#, "docs/jobs.md", "## `collect`"),
        (r#""exec":{"?":0}"#, "docs/programs.md", "# Programs"),
    ];
    for (fields, path, heading) in places {
        let page = page(path);
        let line = format!(r#"{{"id":"task",{fields}}}"#);
        let error =
            Outcome::of(&mut tablestack(&["check", "-"]), line.as_bytes()).fails(2, "expected").stderr;
        let known: Vec<_> = error.split_once("expected").unwrap().1.split('`').skip(1).step_by(2).collect();
        let section = page.split_once(heading).unwrap().1.split("\n## ").next().unwrap();
        assert!(known.len() > 1, "{error}");
        for field in known {
            assert!(section.contains(&format!("`{field}`")), "{path} lacks {field} under {heading}");
        }
    }
}

#[test]
fn bash_completes_commands_and_flags() {
    let script = Outcome::of(&mut tablestack(&["completions", "bash"]), &[]).ok().text();
    let tries = r#"
        try() { COMP_WORDS=(tablestack "$@") COMP_CWORD=$#; _tablestack tablestack "${!#}" ''; echo "${COMPREPLY[@]}"; }
        try cred; try job can; try up --worker-p"#;
    let completed = Outcome::of(&mut std::process::Command::new("bash"), (script + tries).as_bytes());
    assert_eq!(completed.ok().text(), "credentials\ncancel\n--worker-processes\n");
}
