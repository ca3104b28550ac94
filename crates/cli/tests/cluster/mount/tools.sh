#!/usr/bin/env bash
# Other people's programs on two mounts, each compared with a local disk: tools.sh SCENARIO HERE THERE LOCAL
set -euxo pipefail
here=$2 there=$3 local=$4
export HOME=$local LC_ALL=C
cd "$local"

describe() {
    (cd "$1" && find . -printf '%p %y %m %u %Ts %l\n' -type f -exec cksum {} + | sort)
}

copies() {
    mkdir -p tree/a/b/c tree/private tree/frozen
    for mode in 400 444 600 644 755 4755; do
        echo $mode >tree/a/b/c/$mode && chmod $mode tree/a/b/c/$mode
    done
    touch tree/empty tree/frozen/file
    ln -s a/b tree/link && ln -s /nowhere tree/dangling && mkfifo tree/pipe
    chmod 700 tree/private && chmod 555 tree/frozen
    find tree -exec touch --no-dereference --date=2001-02-03 {} +

    tar c tree | tar xp -C "$here"
    cp -a "$there/tree" "$there/by-cp"
    rsync -a "$here/by-cp/" "$here/by-rsync"
    for copy in "$there/tree" "$here/by-cp" "$there/by-rsync"; do
        diff <(describe tree) <(describe "$copy")
    done
    [ -z "$(rsync -ai tree/ "$there/by-rsync")" ]
    [ "$(cat "$there/tree/link/c/644")" = 644 ]
    echo through >"$here/tree/pipe" &
    [ "$(cat "$here/tree/pipe")" = through ]
    rsync -a tree/a/ "$here/"
    chmod 755 tree/frozen
}

builds() {
    git config --global user.name A && git config --global user.email a@example.com
    git init --quiet "$here/project" && cd "$here/project"
    printf '#!/bin/sh\ntr a-z A-Z\n' >tool && chmod +x tool
    printf 'out: link\n\t./tool <link >out\n' >Makefile
    echo one >in && ln -s in link
    git add . && git commit --quiet --message first && make

    cd "$there/project"
    make --question
    [ "$(git ls-files --stage | cut -c 1-6 | xargs)" = '100644 100644 120000 100755' ]
    echo two >in && git commit --quiet --all --message second && git gc --quiet
    make -C "$here/project" && [ "$(cat out)" = TWO ] || exit
    git clone --quiet "$here/project" "$here/clone"
    git -C "$there/clone" fsck --strict
    [ -z "$(git -C "$there/clone" status --porcelain)" ]

    python3 -m venv --without-pip "$here/venv"
    [ "$("$there/venv/bin/python" -c 'import sys; print(sys.prefix)')" = "$there/venv" ]
}

# A thread's last path is read ahead, and must not stand for what has taken its place.
replaced_paths() {
    for round in 1 2 3 4 5; do
        mkdir -p "$there/a/b/c/d" && echo $round >"$there/a/b/c/d/file"
        read -r found <"$here/a/b/c/d/file"
        [ "$found" = $round ]
        mv "$there/a/b/c" "$there/old$round"
    done
}

"$1"
