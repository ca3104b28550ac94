# shellcheck shell=bash
# Sourced by scripts/test. Runs steps, side by side on a large machine, and reports each one's outcome and time.

mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
memory_gib=$(awk '$1 == "MemAvailable:" { print int($2 / 2^20) }' /proc/meminfo)
SIDE_BY_SIDE=$((${SIDE_BY_SIDE:-1} && ${#cores[@]} >= 16 && memory_gib >= 48))

# Keeps the steps' output in this folder.
begin_steps() {
    logs=$1
    rm --recursive --force "$logs"
    mkdir --parents "$logs"
    # A test that this machine cannot run in full notes that here, and the notes come last, where they are seen.
    export UNTESTED=$logs/untested
    touch "$UNTESTED" "$logs/outcomes"
    trap report EXIT
}

# step NAME COMMAND...  A step that fails stops no other, so that one run names every failure.
step() {
    local name=$1 began=$SECONDS outcome=passed
    local log=$logs/$name.log TIMEFORMAT='%0R %0U %0S' elapsed user system
    echo "=== $name begins at $began s"
    # A step counts as failed until it has passed, so also if it is killed.
    touch "$logs/$name.failed"
    if ((SIDE_BY_SIDE)); then
        { time "${@:2}" &>"$log"; } 2>"$logs/$name.time" || outcome=FAILED
        flock "$logs/outcomes" sed "1i === the output of $name" "$log"
    else
        { time "${@:2}" 2>&1; } 2>"$logs/$name.time" || outcome=FAILED
    fi
    [ $outcome = FAILED ] || rm "$logs/$name.failed"
    read -r elapsed user system < <(tail --lines=1 "$logs/$name.time")
    printf '%-16s %-7s %7d %7d %7d\n' "$name" $outcome $began "$elapsed" $((user + system)) >>"$logs/outcomes"
    echo "=== $name $outcome after $elapsed s"
}

# beside FROM TO COMMAND...  Starts a command on the cores from one sixteenth of the machine up to another.
# On a small machine it runs the command on all cores, and waits for it.
beside() {
    if ! ((SIDE_BY_SIDE)); then
        "${@:3}"
        return
    fi
    local first=$(($1 * ${#cores[@]} / 16)) end=$(($2 * ${#cores[@]} / 16))
    (
        # A shell has its background commands ignore these, and tests of Ctrl-C would inherit that.
        trap - INT QUIT
        taskset --pid --cpu-list "$(IFS=, && echo "${cores[*]:first:end-first}")" $BASHPID >/dev/null
        "${@:3}"
    ) &
    started+=($!)
}

started=()
await_started() {
    local process status=0
    for process in "${started[@]}"; do wait "$process" || status=1; done
    started=()
    return $status
}

# Ends the run if one of these steps has failed.
require() {
    local name
    for name; do [ ! -e "$logs/$name.failed" ] || exit 1; done
}

# Fails if a test has said that it lacks something that this machine has.
nothing_is_needlessly_untested() {
    local has='debug assertions'
    if [ "$(id -u)" = 0 ]; then has+='|root'; fi
    if unshare --map-root-user --mount true; then has+='|user namespaces'; fi
    if unshare --pid --fork --mount-proc true; then has+='|PID namespaces|hidepid'; fi
    if [ -w /dev/fuse ] && (: <>/dev/fuse); then has+='|to open /dev/fuse'; fi
    ! grep --extended-regexp " needs ($has)\$" "$UNTESTED"
}

report() {
    local status=$? failure
    wait
    printf '\n%-16s %-7s %7s %7s %7s\n' step outcome 'began' 'took' 'CPU'
    cat "$logs/outcomes"
    echo "$SECONDS s in all, on ${#cores[@]} cores. Times are in seconds. CPU time leaves out nodes that ran in the background."
    sort --unique "$UNTESTED" >&2
    for failure in "$logs"/*.failed; do
        [ -e "$failure" ] || break
        echo "error: this step failed: $(basename "$failure" .failed)" >&2
        status=1
    done
    exit "$status"
}
