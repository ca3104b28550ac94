"""The dashboard offers commands for copying, with a job's name, a task's id or a path in them. Whoever chose that name must
not get to run code in the reader's shell. There is no browser here, so this fills in the templates of the page that a store
serves. It looks only for those that take a bare variable."""

import re
import subprocess
import urllib.request

from common import cluster_folder, conclude, run

NAME = "/a;echo ran;:"


def main(folder):
    run("up", "--dir", folder, *"--workers 0 --partitions 1 --replica-threads 1".split(), check=True)
    if run("fs", "put", "-", NAME).returncode:
        return False, "such a name is refused"
    site = re.search(r"http://[^/\s]+", run("dashboard").stdout)[0]
    headers = {"Authorization": "Bearer " + run("dashboard", "--password").stdout.strip()}
    script = (
        urllib.request.urlopen(urllib.request.Request(f"{site}/tools.js", headers=headers)).read().decode()
    )
    templates = re.findall(r"`(tablestack [^`]*\$\{\w+\}[^`]*)`", script)
    commands = [re.sub(r"\$\{\w+\}", NAME, template) for template in templates]
    paste = lambda command: subprocess.run(
        ["sh", "-c", f"tablestack() {{ :; }}; {command}"], capture_output=True
    )
    bad = [command for command in commands if b"ran" in paste(command).stdout]
    return bool(bad), f"{len(bad)} of its commands run a name's code when they are pasted: {bad}"


with cluster_folder() as folder:
    conclude(*main(folder))
