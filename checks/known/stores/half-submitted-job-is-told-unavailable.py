"""Python's `submit_file` raises plain `Unavailable`, which means that nothing has changed, though the job exists and its first tasks take effect."""

import json
import os
import subprocess
import threading
import time

from rig import CONTROL, Cluster, main, say


def body():
    import tablestack

    c = Cluster(3, 3, 2)
    c.spawn("worker", "--slots=16", stderr=subprocess.DEVNULL)
    os.mkfifo(
        path := c.folder / "job"
    )  # It stands for a long file, so that the outage surely comes in the middle.

    def write():
        with open(path, "w") as file:
            file.writelines(
                json.dumps(dict(id=f"t{n}", sim=dict(writes=[dict(path=f"/half/{n}", bytes=5)]))) + "\n"
                for n in range(300)
            )
            file.flush(), time.sleep(3)
            CONTROL or [store.stop() for store in c.stores]

    (writer := threading.Thread(target=write)).start()
    try:
        error = c.client(3).submit_file(path, "half") and None
    except tablestack.Error as raised:
        error = raised
    writer.join()
    [store.start() for store in c.stores if not store.is_running]
    assert c.is_healthy(40)
    files = c.rows("select count(*) n from files")[0]["n"]
    say(f"submit_file raised {error!r}; its tasks have written {files} files")
    c.close(), os._exit(int(type(error) is tablestack.Unavailable and files > 0))


main(body)
