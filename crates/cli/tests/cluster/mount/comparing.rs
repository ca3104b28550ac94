//! Random calls by several processes on two mounts. See `comparing.py`.

use super::sharing::play_from;

#[test]
fn calls_under_locks_turn_out_as_on_a_local_disk() {
    play_from("comparing.py", "with_a_local_disk", &[]);
}

#[test]
fn confirmed_writes_survive_outages_and_expired_leases() {
    play_from("comparing.py", "with_faults", &["--timeout=2"]);
}
