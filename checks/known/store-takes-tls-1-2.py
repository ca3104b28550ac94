"""security.md says that a store's own port speaks TLS 1.3. A client that offers only 1.2 must be turned away."""

import json
import os
import ssl
from pathlib import Path

from common import cluster_folder, conclude, dialer, run


def main(folder):
    run("up", "--dir", folder, *"--workers 0 --partitions 1 --replica-threads 1".split(), check=True)
    port = json.loads(Path(folder, "nodes.json").read_text())[0]["ports"][0]
    access_file = os.environ["TABLESTACK_CLUSTER"]
    assert dialer(access_file)(port).version() == "TLSv1.3"
    try:
        return True, f"the store spoke {dialer(access_file, ssl.TLSVersion.TLSv1_2)(port).version()}"
    except OSError as error:
        return False, f"the store turned it away: {error}"


with cluster_folder() as folder:
    conclude(*main(folder))
