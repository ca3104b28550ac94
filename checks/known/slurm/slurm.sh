# shellcheck shell=bash
# Shared by the scripts of this folder, after ../common/setup.sh.
slurm_up() { # FLAGS OF `up`...  Starts a small cluster, puts Slurm's commands first in PATH, and enters a folder for the jobs.
    up slurm --partitions "${PARTITIONS:-4}" --memory-limit 1G --disk-reserve 16M "$@"
    $T slurm-commands "$D/bin" 2>/dev/null && mkdir "$D/work" && cd "$D/work" || exit 2
    export PATH=$D/bin:$PATH USER=alice
}
state() { sacct -nP -j "$1" -o State | xargs; }
within() { # SECONDS COMMAND...
    local end=$((SECONDS + $1)); shift
    until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep 0.2; done
}
is() { [ "$(state "$1")" = "$2" ]; }
has_ended() { local now; now=$(state "$1"); [ -n "$now" ] && ! grep -qE 'PENDING|RUNNING' <<<"$now"; }
broken() { say "set-up failed: $*"; exit 2; }
wrong() { say "BUG: $*"; exit 1; }
right() { say "ok: $*"; exit 0; }
lend_access() { # Gives jobs a submitter's file that their workers do not hide.
    $T credentials issue submitter alice >/dev/null 2>&1 || broken "no credential"
    cp "$D/alice.toml" "$D/work/"
    export TABLESTACK_CLUSTER=$D/work/alice.toml
}
