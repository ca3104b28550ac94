# shellcheck shell=bash
# For the scripts about mounts, after setup.sh and `up`.

# Mounts the cluster at $D/NAME. Arguments: the name, and the flags of `tablestack mount`.
machine() {
    mkdir -p "$D/$1" "$D/scratch"
    trap unmount_all EXIT
    "$T" mount "$D/$1" --scratch "$D/scratch" "${@:2}" 2>/dev/null &
    for _ in $(seq 200); do
        mountpoint -q "$D/$1" && return
        sleep 0.05
    done
    setup "cannot mount"
}

unmount_all() {
    local folder
    for folder in "$D"/*/; do fusermount3 -uqz "$folder"; done
    finish
}
