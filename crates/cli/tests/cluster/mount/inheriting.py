"""Who holds a lock, and what it covers: inheriting.py SCENARIO HERE THERE STORE_PID..."""

import subprocess
import sys

from remote import Remote, Script, log_of
from saving import paused_mount, shell
from scenarios import HERE, THERE
from sharing import until

UPDATE = 'old=$(cat ledger); pause; printf "%s\\n" $old first > new && mv new ledger && echo updated || echo refused'


def expire_under(holder):
    with paused_mount():
        shell("flock lock sh -c 'echo second >> ledger'", THERE)
    assert holder.finish() == ["refused"]
    assert (THERE / "ledger").read_text().split() == ["start", "second"]
    until(lambda: "the locks on /lock have expired" in log_of(HERE))


def replaced_lock_file():
    shell("echo start > ledger", HERE)
    holder = Script(HERE, f"exec 9> lock; pause; flock 9; {UPDATE}")
    shell("exec 9> lock; flock 9; flock -u 9", THERE)
    shell("ls -l", HERE)
    holder.go_on(), holder.await_pause()
    expire_under(holder)


def background_job():
    shell("echo start > ledger", HERE)
    holder = Script(HERE, f"( flock 9; {{ pause; {UPDATE}; }} & ) 9>> lock")
    holder.process.wait()
    holder.go_on(), holder.await_pause()
    expire_under(holder)


def background_job_in_a_directory():
    shell("mkdir run; echo start > run/ledger", HERE)
    holder = Script(HERE / "run", f"( flock 9; {{ pause; {UPDATE}; }} & ) 9< .")
    holder.process.wait()
    holder.go_on(), holder.await_pause()
    rival = subprocess.Popen(["flock", THERE / "run", "sh", "-c", f"echo second >> {THERE}/run/ledger"])
    try:
        rival.wait(3)
    except subprocess.TimeoutExpired:
        assert holder.finish() == ["updated"]
    assert rival.wait() == 0
    assert (THERE / "run/ledger").read_text().split() == ["start", "first", "second"]


def childs_append():
    (HERE / "list").write_text("start\n")
    holder = Remote(HERE, "file = open('list', 'r+b', 0)")
    shell("flock list sh -c 'echo other >> list'", THERE)
    shell("ls -l", HERE)
    holder.do("flock(file, LOCK_EX); os.system('echo child >> list')")
    holder.do("lines = sorted(file); file.seek(0); file.truncate(); file.writelines(lines); file.close()")
    assert (THERE / "list").read_text().split() == ["child", "other", "start"]


def moved_file():
    (THERE / "state").write_text("old")
    reader = Remote(HERE, "file = os.open('state', O_RDONLY)")
    look = "flock(file, LOCK_SH); found = os.pread(file, 9, 0); flock(file, LOCK_UN); found"
    assert reader.ask(look) == b"old"
    shell("mkdir away; mv state away; flock away/state sh -c 'printf new 1<> away/state'", THERE)
    assert reader.ask(look) == b"new"
    assert (HERE / "away/state").read_text() == "new"
    shell("flock away/state sh -c 'printf end 1<> away/state'; rm away/state", THERE)
    assert reader.ask(look) == "ESTALE"


def writes_before_the_lock():
    writer = Remote(HERE, "data, index = open('data', 'ab', 0), open('index', 'ab', 0)")
    writer.do("data.write(b'record'); flock(index, LOCK_EX); index.write(b'noted '); flock(index, LOCK_UN)")
    assert shell("flock index cat index data", THERE) == "noted record"


def open_file_under_a_directory_lock():
    (HERE / "count").write_text("0")
    first = "folder, file = os.open('.', O_RDONLY), os.open('count', O_RDWR)"
    step = (
        "flock(folder, LOCK_EX); os.pwrite(file, b'%d' % (int(os.pread(file, 9, 0)) + 1), 0); os.fsync(file)"
    )
    counters = [Remote(root, first) for root in [HERE, THERE] * 2]
    for counter in counters:
        counter.begin(f"for _ in range(10): {step}; flock(folder, LOCK_UN)")
    assert [counter.answer() for counter in counters] == [None] * 4
    assert (THERE / "count").read_text() == "40"


def renamed_file():
    (THERE / "records").write_text("1")
    adder = Remote(HERE, "file = os.open('records', O_RDWR)")
    shell("mv records renamed; printf 2 >> renamed", THERE)
    adder.do("lockf(file, LOCK_EX); os.pwrite(file, b'3', os.fstat(file).st_size); os.close(file)")
    assert (THERE / "renamed").read_text() == "123"


if __name__ == "__main__":
    globals()[sys.argv[1]]()
