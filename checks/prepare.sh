# Sourced by the scripts that run this folder, after scripts/packages.sh. It builds the debug binary, unless $TABLESTACK
# names another of the same format, and puts a Python with the package and the Snakemake plugin first on the path.

target=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}")
venv=$target/checks-venv

install_unless 'hash psql fusermount3 setpriv ss time' postgresql-client fuse3 util-linux iproute2 time
make_venv "$venv"
[ -n "${TABLESTACK:-}" ] || cargo build --workspace --locked
TABLESTACK=$(realpath "${TABLESTACK:-$target/debug/tablestack}")
MATURIN_PEP517_ARGS="--locked --profile dev" "$venv/bin/pip" install --quiet --disable-pip-version-check \
    './python[test]' './integrations/snakemake[test]' psutil 'psycopg[binary]'
export PATH=$venv/bin:$PATH TABLESTACK
