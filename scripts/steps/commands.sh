# shellcheck shell=bash
# The commands of the steps in table.py.
source scripts/packages.sh
# The step `wheel` installs once for all others.
export INSTALLED=1

test_steps() {
    tidily "$venv/bin/pytest" -p no:cacheprovider scripts/steps
}

# It gets the CPU time that the build leaves. Beside the build it needs its own folder, since cargo locks that.
clippy() {
    local folder=$target
    if ((SIDE_BY_SIDE)); then folder=$target/clippy; fi
    nice cargo clippy --workspace --all-targets --locked --target-dir "$folder" -- --deny warnings
}

model() {
    nice cargo test --locked --manifest-path crates/testing/model/Cargo.toml --target-dir "$target/model"
}

# Runs the test binaries of one step. Cargo's own flags for choosing packages would change features, and build anew.
test_binaries_of() {
    cargo test --workspace --locked --no-fail-fast \
        --config "target.'cfg(unix)'.runner = ['$PWD/scripts/steps/run-if-of', '$1']" "${@:2}"
}

simulator() { test_binaries_of simulator --tests; }
rust_tests() { test_binaries_of rust-tests; }

# Runs a command with its temporary files in memory, where no other program's writes can stall a sync.
# It leaves them where they are if TMPDIR is set, or if the machine has no roomy place from which programs can be run.
in_memory() {
    if [ -z "${TMPDIR:-}" ] && ((SIDE_BY_SIDE)) && [ -w /dev/shm ] &&
        [[ $(findmnt --noheadings --output OPTIONS --mountpoint /dev/shm) != *noexec* ]] &&
        (($(df --output=avail --block-size=1G /dev/shm | tail --lines=1) >= 32)); then
        TMPDIR=/dev/shm "$@"
    else
        "$@"
    fi
}

# The cluster tests come in three steps: those of the manual, those that harm or fill a disk, and all others.
of_disks=(bad_disk:: damage:: file_errors:: full_disks:: room:: shortages:: small_holders::)
cluster=(cargo test --workspace --locked --test cluster --)
few=(--test-threads $(($(nproc) < 4 ? $(nproc) : 4)))

manual() { "${cluster[@]}" manual:: "${few[@]}"; }
disk_tests() { "${cluster[@]}" "${of_disks[@]}" --skip=manual:: "${few[@]}"; }
cluster_tests() { in_memory "${cluster[@]}" --skip=manual:: "${of_disks[@]/#/--skip=}"; }

# The short form of scripts/check.
checks() {
    scripts/check scripts --numprocesses 2 \
        -k 'a_different_file or an_invalid_job or after_a_cancellation or one_of_three or send_all'
}

upgrade() {
    [ -x "$target/old-release/tablestack" ] || echo "NOT TESTED: the upgrade needs the repository's history" >>"$UNTESTED"
    scripts/check scripts --numprocesses 2 -k test_upgrade.py
}

# The short forms of scripts/faults.
trials=("$target/debug/faults" --seed 5 --rate 200)

faults() { "${trials[@]}" "$@"; }

faults_of_holders() {
    faults --holders 4 --backups --trials 1 --trial-faults 12 --only stall-holder,lose-holder,spoil-holder,kill-leader
}

# A few faults under programs, functions and mounts.
faults_under_real_work() {
    faults --real-work --trials 1 --trial-faults 4 --python "$venv/bin/python"
}

power_cuts() {
    if [ -w /dev/loop-control ] && unshare --mount true; then
        unshare --mount sh -c 'mount --make-rshared / && exec "$@"' sh \
            "${trials[@]}" --volumes --only power-cut --trials 1 --trial-faults 14
    else
        echo "NOT TESTED: power cuts need loop devices and the right to mount them" >>"$UNTESTED"
    fi
}

# Fails if a test has said that it lacks something that this machine has.
nothing_is_needlessly_untested() {
    local has='debug assertions'
    if [ "$(id -u)" = 0 ]; then has+='|root'; fi
    if unshare --map-root-user --mount true; then has+='|user namespaces'; fi
    if unshare --pid --fork --mount-proc true; then has+='|PID namespaces|hidepid'; fi
    if [ -w /dev/fuse ] && (: <>/dev/fuse); then has+='|to open /dev/fuse'; fi
    ! grep --extended-regexp " needs ($has)\$" "$(dirname "$UNTESTED")"/*.untested
}
