# shellcheck shell=bash
# Sourced by the scripts that run this folder. It puts a Python with the package and the Snakemake plugin first on the
# path, and sets $TABLESTACK to the debug binary, unless that names another of the same format.
source scripts/packages.sh

install_check_packages
prepare_python
TABLESTACK=$(realpath "${TABLESTACK:-$target/debug/tablestack}")
export TABLESTACK OLD_RELEASE=$target/old-release/tablestack
