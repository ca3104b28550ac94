//! Locks between two machines. See `locking.py`.

use super::Mount;
use super::sharing::play_from;
use crate::harness::Cluster;

#[test]
fn updates_under_a_lock_file_are_all_kept() {
    play_from("locking.py", "lock_file", &[]);
}

#[test]
fn a_lock_shows_the_newest_bytes_and_an_unlock_saves() {
    play_from("locking.py", "one_descriptor", &[]);
}

#[test]
fn a_lock_covers_a_map_that_its_holder_has_inherited() {
    play_from("locking.py", "shared_map", &[]);
}

#[test]
fn a_rival_that_empties_the_lock_file_does_not_fail_the_holder() {
    play_from("locking.py", "pid_file", &[]);
}

#[test]
fn two_machines_change_their_own_locked_ranges_at_once() {
    play_from("locking.py", "ranges", &[]);
}

#[test]
fn a_holder_that_has_lost_its_lease_changes_nothing() {
    play_from("locking.py", "lost_lease", &[]);
}

#[test]
fn a_lock_outlasts_a_long_outage() {
    play_from("locking.py", "lock_through_an_outage", &[]);
}

#[test]
fn sqlite_with_a_journal_takes_writers_on_two_machines() {
    play_from("locking.py", "sqlite_journal", &[]);
}

#[test]
fn sqlite_in_wal_mode_serves_one_machine_at_a_time() {
    play_from("locking.py", "sqlite_wal", &[]);
}

#[test]
fn sqlite_finds_what_another_machine_committed_while_it_waited() {
    play_from("covering.py", "sqlite_waiter", &[]);
}

#[test]
fn sqlite_shares_no_index_between_two_copies_of_a_log() {
    play_from("covering.py", "sqlite_two_logs", &[]);
}

#[test]
fn every_lock_shows_the_newest_bytes_to_its_own_taker() {
    play_from("covering.py", "every_lock_shows", &[]);
}

#[test]
fn a_lock_covers_its_takers_other_descriptors_of_the_file() {
    play_from("covering.py", "second_descriptor", &[]);
}

#[test]
fn a_lock_covers_a_file_that_was_being_opened_meanwhile() {
    play_from("covering.py", "opened_during_a_lock", &[]);
}

#[test]
fn a_lock_covers_its_takers_files_whatever_its_parent_has_open_or_has_left_it() {
    play_from("covering.py", "relatives", &[]);
}

#[test]
fn a_lock_file_that_each_holder_deletes_has_one_holder() {
    play_from("covering.py", "deleted_lock_file", &[]);
}

#[test]
fn a_holder_that_deletes_or_moves_its_lock_file_saves_first() {
    play_from("covering.py", "lock_file_loses_its_name", &[]);
}

#[test]
fn a_lock_covers_a_map_that_goes_just_after_it() {
    play_from("covering.py", "unmapped_after_the_lock", &[]);
}

#[test]
fn no_lock_or_unlock_passes_over_a_refused_draft() {
    play_from("covering.py", "refused_draft", &[]);
}

#[test]
fn an_observer_waits_for_a_writer_and_holds_nobody_back() {
    let cluster = Cluster::start(&["--workers=0", "--partitions=1"]);
    cluster.put("/file", b"text");
    cluster.run(&["credentials", "issue", "observer", "guest"]).ok();
    let Some(here) = Mount::new(&cluster, "here", &[]) else { return };
    let Some(guest) = Mount::new(&cluster, "guest", &["--cluster", &cluster.path("guest.toml")]) else {
        return;
    };
    here.shell("flock file flock -s -n -E 7 ../guest/file true").fails(7, "");
    assert_eq!(guest.shell("flock -s file flock -n ../here/file cat file").ok().text(), "text");
    let overtaken = "flock ../here/file sh -c 'echo new > ../here/second'; cat second";
    guest.shell(&format!("flock -s file sh -c \"{overtaken}\"")).fails(1, "No locks available");
    assert_eq!(guest.shell("flock -s file cat second").ok().text().trim(), "new");
    guest.shell("flock file true || exit 1").fails(1, "No locks available");
    guest.shell("echo more >> file").fails(1, "Permission denied");
}

#[test]
fn an_observer_whom_a_writer_has_overtaken_gets_no_changed_names() {
    let cluster = Cluster::start(&["--workers=0", "--partitions=2"]);
    cluster.run(&["credentials", "issue", "observer", "guest"]).ok();
    let Some(here) = Mount::new(&cluster, "here", &[]) else { return };
    let Some(guest) = Mount::new(&cluster, "guest", &["--cluster", &cluster.path("guest.toml")]) else {
        return;
    };
    for look in ["ls", "cat part", "cat moved"] {
        here.shell("rm -f moved; touch lock other part").ok();
        let steps = format!("flock ../here/lock mv ../here/part ../here/moved; {look} || exit 9");
        guest.shell(&format!("flock -s lock sh -c '{steps}'")).fails(9, "No locks available");
    }
    let steps = "flock ../here/other rm ../here/moved; flock -s ../here/lock true; ls";
    assert_eq!(guest.shell(&format!("flock -s lock sh -c '{steps}'")).ok().text().trim(), "lock\nother");
}

#[test]
fn a_lock_on_a_directory_holds_across_machines() {
    play_from("locking.py", "locked_directory", &[]);
}

#[test]
fn a_directory_is_released_in_the_cluster_between_two_holders_on_one_machine() {
    play_from("locking.py", "directory_handed_on", &[]);
}

#[test]
fn a_holder_that_waits_in_vain_for_a_directory_gets_errors_until_it_lets_go() {
    play_from("locking.py", "directory_stays_locked", &["--timeout=2"]);
}

#[test]
fn a_file_whose_save_was_refused_replaces_no_other() {
    play_from("locking.py", "refused_then_moved", &[]);
}
