# shellcheck shell=bash
# Sourced by the scripts that need Debian's packages or Python.

target=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}")
venv=$target/python-venv

as_root() {
    if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi
}

# Installs the packages, unless the first argument, a shell command, finds that they are there.
install_unless() {
    if ! eval "$1" >/dev/null 2>&1; then
        as_root apt-get update
        as_root apt-get install --yes --no-install-recommends "${@:2}"
    fi
}

# Makes the scripts' one Python environment, unless it is there.
make_venv() {
    install_unless 'python3 -c "import ensurepip"' python3-venv
    [ -x "$venv/bin/pip" ] || python3 -m venv "$venv"
}

pip() {
    "$venv/bin/pip" --quiet --disable-pip-version-check "$@"
}

# Installs what python/pyproject.toml requires, with all extras. This needs no build.
install_requirements() {
    pip install --requirement <("$venv/bin/python" scripts/requirements.py)
}

# Packs the debug build into a wheel, and installs that as a user would.
install_debug_wheel() {
    local -x PATH_FOR_CARGO=$PATH
    CARGO=$PWD/scripts/workspace-cargo PATH=$venv/bin:$PATH \
        MATURIN_PEP517_ARGS="--locked --profile dev --compression-method stored" \
        pip install --no-build-isolation --no-deps --force-reinstall .
}

# Enters the environment with the current code installed. scripts/test installs once for all its steps, and sets $INSTALLED.
prepare_python() {
    if [ -z "${INSTALLED:-}" ]; then
        make_venv
        install_requirements
        cargo build --workspace --locked
        install_debug_wheel
    fi
    export PATH=$venv/bin:$PATH
}

# Runs a command with a temporary folder of its own, which stays only if the command fails.
tidily() {
    local folder
    folder=$(mktemp --directory)
    TMPDIR=$folder "$@" && rm --recursive --force --one-file-system "$folder"
}

# What the scripts in checks/ use. A known issue's script that lacks its tool says that it could not run.
install_check_packages() {
    install_unless 'hash psql fusermount3 setpriv ss time' postgresql-client fuse3 util-linux iproute2 time
    install_unless 'hash jq faketime strace nft mkfs.btrfs mkfs.ext4' \
        jq faketime strace nftables btrfs-progs e2fsprogs || true
}

# Runs a command that judges time, or crowds a core, while no other such command runs on this machine.
with_timed_lock() {
    local lock=${TIMED_LOCK:-/tmp/tablestack-timed}
    if [ -n "${HAS_TIMED_LOCK:-}" ]; then
        "$@"
    else
        mkdir --parents "$lock"
        flock --nonblock "$lock" true || echo "Waiting for another run's lock on $lock." >&2
        HAS_TIMED_LOCK=1 flock --close "$lock" "$@"
    fi
}
