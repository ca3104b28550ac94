# Sourced by the scripts that need Debian's packages.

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
