"""Python tasks whose effects must happen once, and a look at the traces that they leave.

Each attempt draws a mark and puts it into all its effects, so the traces tell whose effects took place.
Either command can be killed and run again. Neither judges: `look` prints one line of JSON for each task.

    functions.py submit JOB
    functions.py look JOB...
"""

import json
import os
import random
import sys
import time
import uuid
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from pathlib import Path

import tablestack

TASKS = 24
LETTERS_OF_A_TASK = 3
# Longer than any fault, so no error is excused.
TIMEOUT = 200


def is_doomed(number):
    return number % 8 == 7


def lines_of(number):
    return {0: 40_000, 1: 2000}.get(number, 2)


def parent(job, number, outside):
    task, mark = tablestack.current_task(), uuid.uuid4().hex
    with open(f"{outside}/{number}.runs", "a") as runs:
        runs.write("\n")
    print(mark)
    task.write(f"/{job}/{number}/draft", f"{mark}\n" * lines_of(number))
    task.rename(f"/{job}/{number}/draft", f"/{job}/{number}/file")
    task.send(job, f"{number} first {mark}")
    time.sleep(random.random())
    task.send(job, f"{number} second {mark}")
    task.options(reads=[f"/{job}/{number}/file"]).spawn(child, job, number, mark)
    if is_doomed(number):
        raise LookupError(mark)
    return mark


def child(job, number, mark):
    task = tablestack.current_task()
    task.send(job, f"{number} child {mark}")
    task.write(f"/{job}/{number}/copy", task.read(f"/{job}/{number}/file")[: len(mark)])


def submit(client, name):
    outside = Path("outside", name).absolute()
    outside.mkdir(parents=True, exist_ok=True)
    try:
        job = client.executor(name)
    except tablestack.JobExists:
        job = client.attach(name, resume=True)
    for number in range(TASKS):
        future = job.options(id=f"parent/{number}").submit(parent, name, number, str(outside))
        job.options(id=f"heir/{number}").submit(str, future)
        time.sleep(0.1)
    job.flush()


def keep(step):
    """Adds each letter to the state, but for the empty ones, which only wake a receiver."""
    bodies = [letter.body.decode() for letter in step.letters if letter.body]
    step.state = json.dumps(json.loads(step.state or "[]") + bodies).encode()


def receive(mailbox):
    """Races with a second receiver until all the letters are in the state."""
    expected = LETTERS_OF_A_TASK * sum(not is_doomed(number) for number in range(TASKS))

    def serve(limit):
        mailbox.serve(keep, until=lambda state: len(json.loads(state or "[]")) >= expected, limit=limit)

    with ThreadPoolExecutor() as threads:
        receivers = [threads.submit(serve, limit) for limit in (2, 3)]
        wait(receivers, return_when=FIRST_COMPLETED)
        while wait(receivers, timeout=0.2).not_done:
            mailbox.send("")
    for receiver in receivers:
        receiver.result()


def look(client, name):
    job, mailbox = client.attach(name), client.mailbox(name)
    job.close()
    receive(mailbox)
    job.wait()
    last = mailbox.peek()
    keep(last)
    letters = [letter.split() for letter in json.loads(last.state)]
    for number in range(TASKS):
        future, mine = job.future(f"parent/{number}"), [it[1:] for it in letters if it[0] == str(number)]
        traces = {
            "result": marks_of_result(future),
            "heir's result": marks_of_result(job.future(f"heir/{number}")),
            "file": marks_of_file(client, f"/{name}/{number}/file", lines_of(number)),
            "child's copy": marks_of_file(client, f"/{name}/{number}/copy", 1),
            "child's letter": [mark for kind, mark in mine if kind == "child"],
            **marks_of_letters([letter for letter in mine if letter[0] != "child"]),
        }
        error = future.exception()
        if error is None:
            traces["log"] = job.log(future).stdout.decode().split()
        run = {
            "id": f"parent/{number}",
            "doomed": is_doomed(number),
            "state": "done" if error is None else "failed" if isinstance(error, LookupError) else repr(error),
            "reruns": Path("outside", name, f"{number}.runs").stat().st_size - 1,
        }
        print(json.dumps({"job": name, **run, "traces": traces}))


def marks_of_letters(letters):
    """A second letter counts only if it came after the first."""
    kinds = [kind for kind, _ in letters]
    marks = [mark if kinds[:1] == ["first"] else "out of order" for kind, mark in letters if kind == "second"]
    return {"first letter": [mark for kind, mark in letters if kind == "first"], "second letter": marks}


def marks_of_result(future):
    return [] if future.exception() else [future.result()]


def marks_of_file(client, path, length):
    try:
        lines = client.files.cat_file(path).decode().split()
    except FileNotFoundError:
        return []
    return sorted(set(lines)) + ([] if len(lines) == length else [f"{len(lines)} lines"])


if __name__ == "__main__":
    command, *names = sys.argv[1:]
    client = tablestack.Client("access.toml", timeout=TIMEOUT)
    for name in names:
        {"submit": submit, "look": look}[command](client, name)
    sys.stdout.flush()
    # As in a crash, so that the job stays open.
    os._exit(0)
