# Sourced by the scripts that need Debian's packages or Python.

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

# Makes a Python environment in this folder, unless there is one.
make_venv() {
    install_unless 'python3 -c "import ensurepip"' python3-venv
    [ -x "$1/bin/pip" ] || python3 -m venv "$1"
}

# Runs a command with a temporary folder of its own, which stays only if the command fails.
tidily() {
    local folder
    folder=$(mktemp --directory)
    TMPDIR=$folder "$@" && rm --recursive --force --one-file-system "$folder"
}
