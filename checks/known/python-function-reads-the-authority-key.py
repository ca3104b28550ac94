"""python.md: an interpreter "has no credentials". A function that is submitted after `credentials issue` must not be able
to read authority.toml, with which anyone can be an administrator for good. CONTROL=1 issues nothing."""

import subprocess
import time

import tablestack
from common import CONTROL, conclude


def readable_keys(folder):
    return sorted(path.name for path in folder.glob("*.toml") if "PRIVATE KEY" in path.read_text())


def main():
    with tablestack.LocalCluster(interpreters=1) as cluster:
        with cluster.executor() as executor:
            assert executor.submit(readable_keys, cluster.folder).result(60) == [], (
                "this system hides nothing"
            )
        if not CONTROL:
            issue = [
                cluster.program,
                "--cluster",
                cluster.access_file,
                "credentials",
                "issue",
                "submitter",
                "maria",
            ]
            subprocess.run(issue, check=True, capture_output=True)
        time.sleep(12)  # Longer than an idle keeper is kept.
        with tablestack.Client(cluster.access_file if CONTROL else cluster.folder / "maria.toml") as maria:
            with maria.executor() as executor:
                keys = executor.submit(readable_keys, cluster.folder).result(60)
        return bool(keys), f"a function of a new job can read the private keys in {keys}"


if __name__ == "__main__":
    conclude(*main())
