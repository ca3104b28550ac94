# What the shell scripts of the known issues share. Each makes its own cluster in a temporary folder, $D, and removes it
# at its end. It exits with 1 if its bug shows, with 0 if not, and with 2 if its set-up fails.

T=$(realpath "${TABLESTACK:-target/debug/tablestack}")
PYTHON=${PYTHON:-python3}
PATH=$(dirname "$T"):$PATH

say() { echo "$*"; }
setup() {
    say "set-up failed: $*"
    exit 2
}
healthy() {
    for _ in $(seq 60); do
        $T --timeout 2 status &>/dev/null && return
        sleep 0.3
    done
    return 1
}
# For a bug that shows only now and then: runs the script up to so many times, until it does.
tries() {
    [ -z "$TRY" ] || return 0
    for try in $(seq $1); do TRY=$try "$0" || exit; done
    exit 0
}
# The last line of a query's answer.
one() { $T sql --format csv "$1" | tail -1; }

# Starts a local cluster. Arguments: a name for its folder, and the flags of `tablestack up`.
up() {
    D=$(mktemp -d -t "$1.XXXXXX")
    shift
    export TABLESTACK_CLUSTER=$D/access.toml
    trap finish EXIT
    $T up --dir "$D" "$@" 2>"$D.log" || setup "$(tail -1 "$D.log")"
}
finish() {
    kill $(jobs -p) 2>/dev/null
    $T down --dir "$D" &>/dev/null
    [ -n "$KEEP" ] || rm -rf "$D" "$D.log"
}
restart() { $T up --dir "$D" &>/dev/null; }
pid() { jq -r --arg name "$1" '.[] | select(.name == $name) | .pid // ""' "$D/nodes.json"; }
store_pids() { jq -r '[.[] | select(.role == "store") | .pid // empty] | join(" ")' "$D/nodes.json"; }
# How many of stores 1 to 3 run.
alive() {
    local n count=0
    for n in 1 2 3; do grep -qs '^State:.[RSD]' /proc/$(pid store-$n)/status && count=$((count + 1)); done
    echo $count
}
# Each store's memory, or another field of its status in /proc.
rss() {
    local store
    for store in $(store_pids); do
        printf '%s ' "$(awk -v field="${1:-VmRSS}:" '$1 == field { mib = int($2 / 1024) } END { print mib ? mib : "dead" }' /proc/$store/status 2>/dev/null || echo dead)"
    done
    echo MiB
}
# Issues a credential of this role and name, and prints its file.
issue() {
    (cd "$D" && $T credentials issue "$1" "$2" &>/dev/null)
    echo "$D/$2.toml"
}

# Stops the local cluster, and gives each of these stores a disk of its own. Arguments: the size, and the stores' numbers.
small_disks() {
    local size=$1 n
    shift
    trap 'umount -l "$D"/store-? 2>/dev/null; finish' EXIT
    $T down --dir "$D" &>/dev/null
    for n; do
        mv "$D/store-$n" "$D/was"
        mkdir "$D/store-$n"
        mount -t tmpfs -o size=$size disk "$D/store-$n" || setup "cannot mount"
        cp -a "$D/was/." "$D/store-$n"
        rm -r "$D/was"
    done
}

# Instead of `up`, for stores that the script starts itself. It enters $D. The credentials go into c/, store N's data
# into sN/, and its process id into P[N].
by_hand() {
    D=$(mktemp -d)
    cd "$D" || exit 2
    export TABLESTACK_CLUSTER=$D/c/access.toml
    declare -gA P
    trap 'exec 2>/dev/null; kill -9 $(jobs -pr); wait; cd /; rm -rf "$D"' EXIT
}
at() { echo 127.$((100 + $$ % 100)).$(($$ / 100 % 250)).$1:7400; }
start() {
    $T store --config c/store.toml --node $1 --data s$1 --replica-threads 1 >>s$1.log 2>&1 &
    P[$1]=$!
}
stop() {
    local n
    for n; do
        kill -9 ${P[$n]}
        wait ${P[$n]} 2>/dev/null
    done
}
# Arguments: the number of stores, and the flags of `tablestack init`.
bootstrap() {
    local stores=$(seq $1) n
    shift
    $T init --dir c "$@" $(for n in $stores; do echo --store $(at $n); done) &>/dev/null
    for n in $stores; do $T store --config c/store.toml --node $n --data s$n --replica-threads 1 --bootstrap 2>/dev/null; done
    for n in $stores; do start $n; done
    healthy || setup "no cluster"
}

# Reads lines of a query, a tab and PostgreSQL 15's sorted answer, and fails if a small cluster gives another. An error
# misleads nobody, and so passes. The first query is a control.
compare_answers() {
    up answers --workers 1 --replica-threads 1 --partitions 4 </dev/null
    # Job `good` has 12 tasks that each write a file. Of the 12 of `bad`, 4 fail, 4 are skipped and 4 are done. No task
    # wrote /note.
    tasks() { seq $1 $2 | sed "s|.*|{\"id\":\"t&\",\"group\":\"g&\",$3}|"; }
    echo hi | $T fs put - /note
    tasks 1 12 '"sim":{"writes":[{"path":"/out/f&","bytes":&}]}' | $T run - --name good &>/dev/null
    {
        tasks 1 4 '"sim":{"reads":["/none"]}'
        tasks 5 8 '"after":["t1"],"sim":{}'
        tasks 9 12 '"sim":{}'
    } | $T run - --name bad &>/dev/null
    ask() {
        $T sql --format csv "$1" </dev/null 2>/dev/null | tail -n +2 | LC_ALL=C sort | paste -sd ' '
        return ${PIPESTATUS[0]}
    }
    local query right got all=0 wrong=0 refused=0
    IFS=$'\t' read -r query right
    [ "$(ask "$query")" = "$right" ] || setup "the control failed"
    while IFS=$'\t' read -r query right; do
        all=$((all + 1))
        if ! got=$(ask "$query"); then
            refused=$((refused + 1))
        elif [ "$got" != "$right" ]; then
            echo "$query => [$got], not [$right]"
            wrong=$((wrong + 1))
        fi
    done
    echo "$wrong of $all answers are silently wrong, and $refused queries are refused"
    [ $wrong = 0 ]
}
