//! The dashboard in headless Chromium, which `scripts/test` installs. With `SCREENSHOTS` set to a folder,
//! the test leaves pictures there.

use crate::harness::{Cluster, Outcome};
use serde_json::json;
use std::process::Command;

const MARKUP: &str = "<img src=x onerror=alert(1)>'";

#[test]
fn every_panel_shows_the_cluster_and_the_page_says_when_it_is_down_or_stale() {
    let cluster = Cluster::unstarted();
    let said = cluster
        .up_with(&["--partitions=4", "--workers=2", "--slots=8", "--replica-threads=2", "--disk-reserve=16M"])
        .ok();
    let write = |n| json!({"id": format!("{n}"), "sim": {"writes": [{"path": format!("/out/{n:05}"), "bytes": 1500}]}});
    cluster.with_job("run", "quick", (0..400).map(write)).ok();
    let step =
        |n| json!({"id": format!("{n}"), "sim": {"sleep_ms": 500, "sends": [{"to": "sink", "bytes": 8}]}});
    let sink = json!({"id": "sink", "messages": 20_000, "sim": {}});
    let complaint = json!({"argv": ["sh", "-c", "echo so far so good; echo no such reference >&2; exit 3"]});
    cluster.with_job("run", "broken", [json!({"id": "align", "exec": complaint})]).fails(1, "");
    cluster.with_job("submit", "steady", (0..20_000).map(step).chain([sink])).ok();
    cluster.put(&format!("/{MARKUP}/file"), b"hello");
    browse(&cluster, &said, "use_everything");
}

#[test]
fn a_job_that_is_still_being_submitted_shows_its_likely_size() {
    let cluster = Cluster::unstarted();
    let said = cluster.up_with(&["--partitions=2", "--workers=1", "--disk-reserve=16M"]).ok();
    let _submitter = cluster.trickle("trickle");
    browse(&cluster, &said, "read_an_estimate");
}

#[test]
fn a_command_that_is_pasted_into_a_shell_runs_no_code_of_a_name() {
    let cluster = Cluster::unstarted();
    let said = cluster.up_with(&["--partitions=1", "--workers=1", "--disk-reserve=16M"]).ok();
    let task = json!({"id": format!("--{MARKUP}  $(echo ran) \\ \x03"), "exec": {"argv": ["false"]}});
    cluster.with_job("run", "a;echo ran", [task]).fails(1, "failed");
    cluster.put(&format!("/{MARKUP};echo ran"), b"hello");
    browse(&cluster, &said, "paste_its_commands");
}

#[test]
fn a_worker_that_is_set_aside_is_shown_and_so_is_what_follows_it_on_the_page() {
    let cluster = Cluster::unstarted();
    let said = cluster.up_with(&["--partitions=1", "--workers=0", "--disk-reserve=16M"]).ok();
    let _broken = cluster.start_worker_with(&["--scratch", &cluster.path("missing")], &[]);
    cluster.with_job("submit", "job", [json!({"id": "task", "exec": {"argv": ["true"]}})]).ok();
    browse(&cluster, &said, "see_a_worker_set_aside");
}

#[test]
fn a_task_that_fits_no_worker_is_named_with_what_it_lacks() {
    let cluster = Cluster::unstarted();
    let said = cluster.up_with(&["--partitions=2", "--workers=1", "--disk-reserve=16M"]).ok();
    browse(&cluster, &said, "see_a_misfit");
}

#[test]
fn the_failures_of_a_removed_job_do_not_pass_for_those_of_its_namesake() {
    let cluster = Cluster::unstarted();
    let said = cluster.up_with(&["--partitions=1", "--workers=1", "--disk-reserve=16M"]).ok();
    browse(&cluster, &said, "replace_a_job_while_the_page_is_hidden");
}

#[test]
fn the_failures_from_before_a_retry_do_not_pass_for_those_after_it() {
    let cluster = Cluster::unstarted();
    let said = cluster.up_with(&["--partitions=1", "--workers=1", "--slots=4", "--disk-reserve=16M"]).ok();
    browse(&cluster, &said, "retry_a_job_while_the_page_is_hidden");
}

#[test]
fn the_failures_of_all_jobs_are_counted_however_many_have_come_since() {
    let cluster = Cluster::unstarted();
    let said = cluster.up_with(&["--partitions=1", "--workers=1", "--disk-reserve=16M"]).ok();
    browse(&cluster, &said, "count_the_failures_of_jobs_that_are_not_listed");
}

#[test]
fn failures_that_are_too_costly_to_read_again_yet_are_marked_as_stale() {
    let cluster = Cluster::unstarted();
    let said = cluster.up_with(&["--partitions=1", "--workers=1", "--disk-reserve=16M"]).ok();
    browse(&cluster, &said, "wait_after_a_slow_read_of_failures");
}

#[test]
fn a_jobs_page_shows_its_steps_failures_waits_and_memory() {
    let cluster = Cluster::unstarted();
    let said = cluster.up_with(&["--partitions=2", "--workers=1", "--memory=2G", "--disk-reserve=16M"]).ok();
    let task = |id: String, script: &str| json!({"id": id, "memory_mb": 200, "exec": {"argv": ["sh", "-c", script]}});
    let align = |n| {
        task(format!("s{n}/align"), "python3 -Sc 'import time; held = b\"x\" * (100 << 20); time.sleep(1)'")
    };
    let call = |n| task(format!("s{n}/call"), "echo no such reference >&2; exit 3");
    let read = |n| json!({"id": format!("read{n}"), "sim": {"reads": [format!("/missing/{n}")]}});
    let waiting = [
        json!({"id": MARKUP, "labels": ["fast"], "sim": {}}),
        json!({"id": "report", "after": [MARKUP], "sim": {}}),
    ];
    let tasks = (8..12).map(align).chain((0..3).map(call)).chain((0..2).map(read)).chain(waiting);
    cluster.with_job("submit", &format!("{MARKUP} & #+%"), tasks).ok();
    browse(&cluster, &said, "read_a_jobs_page");
}

#[test]
fn a_store_that_stays_dead_keeps_the_page_degraded() {
    let cluster = Cluster::unstarted();
    let said = cluster.up_with(&["--partitions=1", "--workers=1", "--disk-reserve=16M"]).ok();
    browse(&cluster, &said, "see_a_store_stay_dead");
}

#[test]
fn dead_holders_and_a_lack_of_workers_are_told() {
    let cluster = Cluster::unstarted();
    let said = cluster.up_with(&["--partitions=1", "--workers=1", "--holders=3", "--disk-reserve=16M"]).ok();
    browse(&cluster, &said, "see_holders_and_workers_go");
}

#[test]
fn a_jobs_page_whose_store_is_paused_marks_every_panel() {
    let cluster = Cluster::unstarted();
    let said = cluster.up_with(&["--partitions=1", "--workers=1", "--disk-reserve=16M"]).ok();
    browse(&cluster, &said, "see_a_jobs_page_freeze");
}

#[test]
fn a_jobs_page_marks_its_panels_while_it_rests_after_a_slow_read() {
    let cluster = Cluster::unstarted();
    let said = cluster.up_with(&["--partitions=1", "--workers=1", "--disk-reserve=16M"]).ok();
    browse(&cluster, &said, "wait_after_a_slow_read_of_tasks");
}

#[test]
fn a_page_that_was_hidden_stays_marked_until_it_is_answered() {
    let cluster = Cluster::unstarted();
    let said = cluster.up_with(&["--partitions=1", "--workers=1", "--disk-reserve=16M"]).ok();
    browse(&cluster, &said, "come_back_to_a_hidden_page");
}

#[test]
fn a_list_that_is_cut_says_so_and_its_count_is_whole() {
    let cluster = Cluster::unstarted();
    let said = cluster.up_with(&["--partitions=1", "--workers=1", "--disk-reserve=16M"]).ok();
    browse(&cluster, &said, "read_lists_that_are_cut");
}

#[test]
fn each_attempts_memory_is_set_against_its_own_limit_and_stderr_hides_no_error() {
    let cluster = Cluster::unstarted();
    let said = cluster.up_with(&["--partitions=1", "--workers=1", "--memory=2G", "--disk-reserve=16M"]).ok();
    browse(&cluster, &said, "read_the_memory_of_unlike_tasks");
}

#[test]
fn a_jobs_page_names_the_cancelled_task_that_failed_it() {
    let cluster = Cluster::unstarted();
    let said = cluster.up_with(&["--partitions=1", "--workers=2", "--disk-reserve=16M"]).ok();
    browse(&cluster, &said, "find_the_cancelled_task");
}

#[test]
fn a_timeline_a_files_lineage_the_last_day_and_a_lost_worker_are_shown() {
    let cluster = Cluster::unstarted();
    let said = cluster.up_with(&["--partitions=2", "--workers=2", "--slots=8", "--disk-reserve=16M"]).ok();
    browse(&cluster, &said, "look_into_the_past");
}

#[test]
fn teams_and_a_paused_job_are_shown() {
    let cluster = Cluster::unstarted();
    let said = cluster.up_with(&["--partitions=1", "--workers=1", "--disk-reserve=16M"]).ok();
    browse(&cluster, &said, "see_teams_and_a_paused_job");
}

#[test]
fn a_files_lineage_follows_versions_to_the_files_of_today() {
    let cluster = Cluster::unstarted();
    let said = cluster.up_with(&["--partitions=1", "--workers=1", "--disk-reserve=16M"]).ok();
    browse(&cluster, &said, "follow_a_long_chain_to_the_files_of_today");
}

#[test]
fn a_restarted_worker_counts_once_and_long_ids_leave_their_figures_in_view() {
    let cluster = Cluster::unstarted();
    let said = cluster.up_with(&["--partitions=1", "--workers=1", "--disk-reserve=16M"]).ok();
    browse(&cluster, &said, "count_workers_once_and_read_long_ids");
}

#[test]
fn a_page_whose_observer_is_revoked_is_emptied() {
    let cluster = Cluster::unstarted();
    let said = cluster.up_with(&["--partitions=1", "--workers=1", "--disk-reserve=16M"]).ok();
    browse(&cluster, &said, "be_revoked");
    assert!(!cluster.up_with(&[]).ok().stderr.contains("sign-in"));
}

/// Runs a function of `browser.py`, having signed in by the link that `up` has `said`.
fn browse(cluster: &Cluster, said: &Outcome, function: &str) {
    let link = said.stderr.split_whitespace().find(|word| word.contains("/sign-in?key=observer-")).unwrap();
    let mut python = Command::new("/usr/bin/python3");
    python.args(["-", function]).env("LINK", link).env("MARKUP", MARKUP).env("FOLDER", cluster.path(""));
    python.env("TABLESTACK", env!("CARGO_BIN_EXE_tablestack"));
    // Chromium leaves folders in both.
    python.env("TMPDIR", cluster.path("")).env("HOME", cluster.path(""));
    Outcome::of(&mut python, include_bytes!("browser.py")).ok();
}
