# A task moves an older file over another. The next incremental `tar` must have the new bytes (U4).
# The control moves it as a client.
import subprocess
import time

import lab
import tablestack


def test(it):
    it.up()
    client, folder = tablestack.Client(), it.mount()

    def archive():
        words = ["tar", "-cvf", it.folder / "tar", "-g", it.folder / "state", "-C", folder, "data"]
        return subprocess.run(words, check=True, capture_output=True, text=True).stdout.split()

    with client.executor() as executor:
        for path in "/staged", "/data/file":
            executor.submit(lambda path: tablestack.current_task().write(path, path), path).result()
        time.sleep(1.1), archive(), time.sleep(1.1)
        if lab.CONTROL:
            client.files.mv("/staged", "/data/file")
        else:
            executor.submit(replace).result()
    return "data/file" in (names := archive()), f"the second archive has {names}"


def replace():
    tablestack.current_task().delete("/data/file")
    tablestack.current_task().rename("/staged", "/data/file")


lab.main(test)
