"""One client process. Each store's machine has one, which shares its side of every cut; so has the hub."""

import contextlib
import errno
import json
import os
import random
import re
import subprocess
import sys
import tempfile
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import tablestack
from cluster import HERE, HUB, PARTITIONS, SQL_PORT, ip
from record import ALONE, NO_ROOM, SHARED, Recorder, pack

ACCOUNTS, OPENING_BALANCE = [f"bank{n}" for n in range(6)], 100
REGISTERS, TOKENS, PARENTS, TALLIES, LEAVES = 4, 4, 6, 3, 4
SNAPSHOT = {
    "boxes": "select mailbox, arrived, consumed from mailboxes where mailbox not like 'pair%'",
    "credits": "select count(*) from messages where job is null and sender like 'bank%'",
    "tokens": "select directory from files where path like '/ring/%'",
    "leaves": "select path from files where path like '/nest/%'",
    "registers": "select path, checksum from blocks where path like '/reg/%' and block = 0",
    "capacity": """select count(*) from workers w left join (select worker, sum(slots) as leased from leases
        group by worker) l on l.worker = w.worker where w.busy <> coalesce(l.leased, 0) or w.busy > w.slots""",
    "leases": "select count(*) from (select 1 from leases where job is not null group by job, task having count(*) > 1)",
}


def unpack(data):
    text, size, _ = (data[:200].decode(errors="replace") + "|0|").split("|", 2)
    return text if size.isdigit() and data == pack(text, int(size)) else "damaged - 0"


def verdict(error, refusals):
    if isinstance(error, tablestack.OutcomeUnknown):
        return "maybe"
    outages = (None, "57P02", "57P03", "40001", "57014")
    if isinstance(error, psycopg.OperationalError) and error.sqlstate in outages:
        return "no"
    if isinstance(error, tablestack.Unavailable) or "upload was abandoned" in str(error):
        return "no"
    if NO_ROOM.search(str(error)):  # The judge asks whether a disk was full.
        return "no"
    code = (
        errno.EEXIST if isinstance(error, FileExistsError) else getattr(error, "errno", 0)
    )  # fsspec gives none.
    if isinstance(error, tablestack.MailboxChanged) or code in (errno.ENOENT, errno.ESTALE, *refusals):
        return "refused"
    return "error"


def function(log, seconds, tally):
    """A task. It shows outside the cluster when it runs, and puts one random mark into all its effects."""
    task, mark = tablestack.current_task(), os.urandom(6).hex()
    with open(log, "a", buffering=1) as file:

        def beat(**more):
            print(json.dumps(dict(id=mark, t1=time.monotonic(), **more)), file=file)

        beat(f="run", t0=time.monotonic(), task=task.id, attempt=task.attempt, host=int(os.environ["HOST"]))
        for _ in range(seconds * 5):
            time.sleep(0.2)
            beat()
        count = int(task.read(tally)) if tally else None
        if tally:
            task.write(tally, str(count + 1), replace=True)
        task.write(f"/marks/{task.id}", mark)
        task.send("receipts", pack(f"{mark} - 0", 0))
        print(mark)
        beat(res="ok")
    return mark, tally, count


class Load:
    def __init__(self, folder, host, seed):
        self.folder, self.host, self.random = folder, host, random.Random(f"{seed} {host}")
        self.recorder, self.sql, self.archived = Recorder(folder, f"h{host}p{os.getpid()}"), None, 0
        self.plan = json.load(open(f"{folder}/plan.json"))
        self.timeouts, self.open_files = {}, []
        self.patient = self.connect(300)
        # The impatient one gives up in the middle of failovers, where "unavailable" is hardest to get right.
        self.clients = [self.connect(timeout) for timeout in (0.4, 3)]

    def connect(self, timeout):
        while True:
            with contextlib.suppress(tablestack.Unavailable):
                client = tablestack.Client(timeout=timeout)
                self.timeouts |= {hash(client): timeout, hash(client.files): timeout}
                return client

    def connect_sql(self):
        """To this machine's own store, or from the hub to any."""
        stores = re.findall(r'"([\d.]+):\d+"', open(os.environ["TABLESTACK_CLUSTER"]).read())
        host = self.random.choice(stores) if self.host == HUB else ip(self.host)
        return psycopg.connect(self.plan["url"], host=host, port=SQL_PORT, connect_timeout=5)

    def rows(self, query):
        """Asks until it is answered, for five minutes."""
        deadline = time.monotonic() + 300
        while True:
            try:
                with self.connect_sql() as sql:
                    return sql.execute(query).fetchall()
            except psycopg.OperationalError as error:
                if verdict(error, ()) != "no" or time.monotonic() > deadline:
                    raise RuntimeError(f"{query}: {error}") from error
                time.sleep(0.3)

    def call(self, f, action, via, id=None, refusals=(), **fields):
        """Records what `action` returns, which is fields. `via` is the connection. Returns whether it did."""
        id = self.recorder.begin(
            f,
            id,
            host=self.host,
            via=f"{self.recorder.name}/{hash(via)}",
            timeout=self.timeouts.get(hash(via)),
            **fields,
        )
        try:
            self.recorder.end(id, **(action() or {}))
            return True
        except Exception as error:
            self.recorder.end(id, verdict(error, refusals), why=f"{type(error).__name__}: {error}"[:400])

    def cli(self, *arguments, stdin=b""):
        with tempfile.TemporaryFile() as file:  # A pipe would be cut short when this client is killed.
            file.write(stdin), file.seek(0)
            done = subprocess.run(
                [self.plan["binary"], "--timeout", "2", *arguments], stdin=file, capture_output=True
            )
        why = done.stderr.decode()
        if done.returncode == 3:
            raise (tablestack.OutcomeUnknown if "may or may not" in why else tablestack.Unavailable)(why)
        if done.returncode:
            raise OSError(errno.ESTALE if "replaced" in why else errno.EIO, why)
        return done.stdout

    def send(self, box, texts, client=None, sender=...):
        """With no client, by the command line. The sender is by default this thread."""
        id = self.recorder.new_id()
        if sender is ...:
            sender = f"{self.recorder.name}.{threading.get_ident()}"
        size = self.random.choices([0, 700, 40_000], [90, 8, 2])[0] if box in ACCOUNTS else 0
        letters = [f"{id}.{n}" for n in range(len(texts))]
        bodies = [pack(f"{letter} {text}", size) for letter, text in zip(letters, texts)]

        def action():
            if client:
                return client.mailbox(box).send_all(bodies, **({"sender": sender} if sender else {}))
            self.cli("mail", "send", box, "-", "--from", sender, stdin=bodies[0])

        self.call("send", action, client or id, id, box=box, letters=letters, sender=sender)

    def printer(self):
        """Sends a letter, and takes some with `mail receive`, which is now and then killed."""
        id, client = self.recorder.new_id(), self.random.choice(self.clients)
        if self.call("post", lambda: client.mailbox("printed").send(id), client, id):
            self.print(self.random.choices([60, self.random.uniform(0, 0.1)], [3, 1])[0])

    def print(self, seconds):
        id = self.recorder.begin("print")
        argv = [self.plan["binary"], *"--timeout 2 mail receive printed --limit 3".split()]
        with tempfile.TemporaryFile("w+") as file:
            child = subprocess.Popen(argv, stdout=file, stderr=subprocess.PIPE, text=True)
            with contextlib.suppress(subprocess.TimeoutExpired):
                child.wait(seconds)
            child.kill()
            why = child.communicate()[1]
            file.seek(0)
            res = {0: "ok", 3: "maybe", -9: "maybe"}.get(child.returncode, "error")
            self.recorder.end(id, res, letters=file.read().split(), why=why)

    def order(self):
        return f"{self.random.choice(ACCOUNTS)} {self.random.randint(1, 40)}"

    def teller(self):
        orders = [self.order() for _ in range(self.random.choice([1, 1, 1, 4]))]
        self.send(self.random.choice(ACCOUNTS), orders, self.random.choice(self.clients))

    def prober(self):
        self.send(self.random.choice(self.plan["probes"]), ["- 0"], self.random.choice(self.clients))

    def patient_prober(self, partition: int, is_named: bool) -> None:
        """A send needs its sender's partition too, so a sender is another probe, whose partition the judge knows."""
        probes = self.plan["probes"]
        self.send(probes[partition], ["- 0"], self.patient, probes[partition - 1] if is_named else None)

    def receiver(self, box=None, limit=12, final=False):
        """An order takes money out and sends it on as a credit, which puts it in. Returns whether mail waited."""
        client = self.patient if box else self.random.choice(self.clients)
        box, step, state, letters = box or self.random.choice(ACCOUNTS), None, None, None

        def look():
            nonlocal step, state, letters
            step = client.mailbox(box).peek(limit)
            state = json.loads(step.state or f'["start", {OPENING_BALANCE}]')
            letters = [unpack(letter.body).split() for letter in step.letters]
            return dict(
                state=state[0], balance=state[1], letters=[it[0] for it in letters], waiting=step.waiting
            )

        if not self.call("look", look, client, box=box, final=final) or not letters or final:
            return False
        id, balance, sends = self.recorder.new_id(), state[1], []
        step.consume = self.random.choice([len(letters), self.random.randint(1, len(letters))])
        for _, to, amount in letters[: step.consume]:
            if to == "-":
                balance += int(amount)
            elif int(amount) <= balance:
                balance -= int(amount)
                sends.append([to, f"{id}.{len(sends)}"])
                step.send(to, pack(f"{sends[-1][1]} - {amount}", self.random.choice([0, 0, 0, 3000])))
        step.state = json.dumps([id, balance]).encode()
        took = [letter[0] for letter in letters[: step.consume]]
        self.call("step", step.commit, client, id, box=box, parent=state[0], took=took, sends=sends)
        return True

    def put(self, key, files=None):
        id, path = self.recorder.new_id(), f"/reg/{key}/file"
        data = pack(id, self.random.choices([10, 90_000, 2_300_000], [94, 5, 1])[0])

        def action():
            if not files:
                self.cli("fs", "put", "--force", "-", path, stdin=data)
            elif self.random.random() < 0.7:
                files.pipe_file(path, data)
            else:  # By a rename from another partition.
                files.pipe_file(staged := f"/stage/{self.random.randrange(8)}/{id}", data)
                files.mv(staged, path)

        self.call("put", action, files or id, id, key=key, crc=zlib.crc32(data[: 1 << 20]))

    def get(self, key, files=None):
        path = f"/reg/{key}/file"
        read = lambda: files.cat_file(path) if files else self.cli("fs", "get", path, "-")
        self.call("get", lambda: dict(value=unpack(read())), files, key=key)

    def register(self):
        use = self.random.choice([self.put, self.get, self.get])
        use(self.random.randrange(REGISTERS), self.random.choice(self.clients).files)

    def shell(self):
        self.random.choice([self.put, self.get])(self.random.randrange(REGISTERS))
        self.send(self.random.choice(ACCOUNTS), [self.order()])

    def list(self, parent, files, final=False):
        found = []

        def action():
            found.extend(files.ls(f"/ring/{parent}", detail=False))
            return dict(tokens=found)

        self.call("ls", action, files, final=final)
        return found

    def mover(self):
        """A token is a directory named TOKEN.MOVE, so a rename is a compare-and-set across partitions."""
        files, id = self.random.choice(self.clients).files, self.recorder.new_id()
        for source in self.list(self.random.randrange(PARENTS), files)[:1]:
            token, parent = os.path.basename(source).split(".")
            target = f"/ring/{self.random.randrange(PARENTS)}/{token}.{id}"
            self.call("mv", lambda: files.mv(source, target), files, id, token=token, parent=parent)

    def operator(self):
        """One transaction of psycopg, on this machine's own store."""

        def action():
            if not self.sql or self.sql.closed:
                self.sql = self.connect_sql()
            names = ["boxes", "credits", "tokens", "leaves", "registers"] + ["capacity", "leases"] * (
                self.random.random() < 0.2
            )
            self.random.shuffle(names)
            try:
                return {name: self.sql.execute(SNAPSHOT[name]).fetchall() for name in names}
            finally:
                with contextlib.suppress(psycopg.Error):
                    self.sql.rollback()

        self.call("snapshot", action, None)

    def exporter(self):
        """Reads the directories that keep moving in three ways, all in one transaction."""
        select = "select path, inode from files where"
        query, kind = f"{select} path like '/ring/%'", self.random.choice(["text", "binary"])

        def action():
            with contextlib.closing(self.connect_sql()) as sql:
                plain = sql.execute(query).fetchall()
                with sql.cursor().copy(f"copy ({query}) to stdout (format {kind})") as copy:
                    copy.set_types(["text", "int8"])
                    copied = sorted(copy.rows())
                paths = [path for path, _ in plain] * 2 + ["/ring/none"]
                chosen = sql.execute(f"{select} path = any(%s)", [paths]).fetchall()
            return dict(plain=sorted(plain), copied=copied, chosen=sorted(chosen))

        self.call("export", action, None)

    def inquirer(self):
        """The operator's query, as an operator asks it."""

        def action():
            done = subprocess.run(
                [self.plan["binary"], "sql", "--format", "csv", SNAPSHOT["capacity"]],
                capture_output=True,
                text=True,
            )
            if done.returncode:
                raise (tablestack.Unavailable if done.returncode == 3 else RuntimeError)(done.stderr)
            return dict(capacity=[[int(done.stdout.split()[-1])]])

        self.call("query", action, None)

    def author(self):
        """One thread saves version N of a file, and then sends message N, while queries look at both."""
        name, end, client = f"pair-{self.recorder.new_id()}", time.monotonic() + 1, self.patient

        def write(n=0):
            while time.monotonic() < end:
                client.files.pipe_file(f"/{name}/file", b"x" * (n := n + 1))
                client.mailbox(name).send(str(n))

        def look():
            [(file, mail)] = sql.execute(
                f"""select (select max(size) from files where path = '/{name}/file'),
                (select max(arrived) from mailboxes where mailbox = '{name}')""",
                prepare=False,
            ).fetchall()
            return dict(file=file or 0, mail=mail or 0)

        with (
            ThreadPoolExecutor() as pool,
            contextlib.suppress(psycopg.OperationalError),
            self.connect_sql() as sql,
        ):
            sql.autocommit = True
            pool.submit(self.call, "author", write, client)
            while time.monotonic() < end and self.call("pair", look, None, name=name):
                pass

    def nester(self):
        """Moves two directories into each other at once, or both to the top. Each has a file, which must never be lost."""
        paths = [os.path.dirname(path) for (path,) in self.rows(SNAPSHOT["leaves"])]
        if len(paths) < 2:
            return
        sources = self.random.sample(paths, 2)
        parents = (
            sources[::-1] if self.random.random() < 0.6 and max(map(len, paths)) < 200 else ["/nest"] * 2
        )

        def move(source, parent, client):
            id, files = self.recorder.new_id(), client.files
            self.call("nest", lambda: files.mv(source, f"{parent}/{id}"), files, id, refusals=[errno.EINVAL])

        with ThreadPoolExecutor() as pool:
            list(pool.map(move, sources, parents, self.clients))

    def claimer(self):
        """At each full second, all clients try to make the same new file."""
        time.sleep(1 - time.monotonic() % 1)
        id, path, files = (
            self.recorder.new_id(),
            f"/claims/{round(time.monotonic())}",
            self.random.choice(self.clients).files,
        )

        def action():
            if self.random.random() < 0.5:
                files.pipe_file(path, id.encode(), mode="create")
                return
            with files.open(path, "xb") as file:
                file.write(id.encode())

        self.call("claim", action, files, id, refusals=[errno.EEXIST], path=path)

    def archivist(self):
        """Saves a large file, opens it, moves its directory and reads on. One in four is kept to the end."""
        id, files, keep = self.recorder.new_id(), self.patient.files, not self.archived % 4
        data = self.random.randbytes(self.random.randint(3 << 20, 20 << 20))
        start, end = sorted(self.random.sample(range(len(data)), 2))

        def action():
            files.pipe_file(f"/archive/new/{id}/file", data)
            with files.open(f"/archive/new/{id}/file", cache_type="none") as file:
                files.mv(f"/archive/new/{id}", f"/archive/kept/{id}")
                file.seek(start)
                read = zlib.crc32(file.read(end - start))
            if not keep:
                files.rm(f"/archive/kept/{id}", recursive=True)
            return dict(read=read)

        self.archived += bool(
            self.call(
                "archive",
                action,
                files,
                id,
                keep=keep,
                crc=zlib.crc32(data),
                part=zlib.crc32(data[start:end]),
            )
        )

    def dawdler(self):
        """Opens a file and replaces it. It reads it only much later, when its bytes may have been freed."""
        id, files = self.recorder.new_id(), self.patient.files

        def replace():
            files.pipe_file("/dawdle", pack(id, 50_000))
            self.open_files.append((id, files.open("/dawdle", cache_type="none")))

        def read(file):
            file.seek(0)
            return dict(value=unpack(file.read()))

        self.call("replace", replace, files)
        self.open_files = self.open_files[-60:]
        for opened, file in self.open_files[::10]:
            self.call("late_read", lambda: read(file), files, opened=opened)

    def intruder(self):
        for who in ("observer", "revoked"):
            argv = [
                self.plan["binary"],
                "--cluster",
                f"{self.folder}/keys/{who}.toml",
                "--timeout",
                "1",
                "fs",
                "mkdir",
                "-p",
                "/intruded",
            ]
            self.recorder.note(
                "intrusion", who=who, code=subprocess.run(argv, capture_output=True).returncode
            )

    def submit_file(self, name, tasks):
        with open(path := f"{self.folder}/data/{name}.jsonl", "w") as file:
            file.writelines(json.dumps(task) + "\n" for task in tasks)
        return self.patient.submit_file(path, name)

    def programmer(self):
        """A real program with two outputs, whose first attempt may fail, and another that copies both."""
        id, choice = self.recorder.new_id(), self.random.choice
        argv = [
            sys.executable,
            "-BS",
            f"{HERE}/program.py",
            f"{self.folder}/record/runs.jsonl",
            id,
            *map(str, (choice([0, 1, 5, 20]), choice([0, 0, 0, 2_300_000]), choice([0, 0, 1]))),
        ]
        files = {name: f"/programs/{id}/{name}" for name in ("small", "large")}
        copy = dict(
            argv=["sh", "-c", "cat small large | tr -d ' ' > out"],
            inputs=files,
            outputs=dict(out=f"/programs/{id}/copy"),
        )
        tasks = [
            dict(id="make", retries=1, exec=dict(argv=argv, outputs=files)),
            dict(id="copy", after=["make"], exec=copy),
        ]
        self.call("program", lambda: self.submit_file(f"program-{id}", tasks) and None, self.patient, id)

    def steerer(self, how):
        """A tree of tasks on many partitions is cancelled; or one of them lacks its input, and the job is retried."""
        id, files = self.recorder.new_id(), self.patient.files
        name, out, gate = f"{how}-{id}", f"/steer/{id}/out", f"/steer/{id}/gate"
        tasks = [
            dict(
                id=str(n),
                group=str(n),
                after=[str(n // 2)] * (n > 1),
                sim=dict(
                    sleep_ms=600_000 if (how, n) == ("cancel", 40) else self.random.randrange(200),
                    reads=[gate] * ((how, n) == ("retry", 5)),
                    writes=[dict(path=f"{out}/{n}", bytes=100)],
                ),
            )
            for n in range(1, 41)
        ]
        listing = lambda: sorted(map(os.path.basename, files.ls(out, detail=False)))

        def look():
            found = listing()
            rows = self.rows(
                f"select id, state, attempts, result, cast(finished_at as text) from tasks where job = '{name}'"
            )
            return dict(files=found, tasks={row[0]: row[1:] for row in rows})

        def action():
            files.makedirs(out)
            job = self.submit_file(name, tasks)
            if how == "cancel":
                time.sleep(self.random.uniform(0, 0.7))
                job.cancel()
                first, states = look(), [job.wait(300).state]
                time.sleep(1)
            else:
                states, first = [job.wait(300).state], look()
                files.pipe_file(gate, b"open")
                job.retry()
                states.append(job.wait(300).state)
            second = look()
            job.remove()
            return dict(states=states, first=first, second=second, left=listing())

        self.call(how, action, self.patient, id)

    def resubmitter(self):
        """By the command line: a job, the same again, another under its name, and one that is invalid."""
        id, line = (
            self.recorder.new_id(),
            lambda id, *after, **more: json.dumps(dict(id=id, after=after, sim={}, **more)) + "\n",
        )
        sound = "".join(line(str(n), *[str(n // 2)] * (n > 1)) for n in range(1, 300))
        flaw = self.random.choice(
            [line("7"), line("x", "nobody"), line("x", "y") + line("y", "x"), line("x", messages=1), "{\n"]
        )

        def command(*arguments, text=""):
            argv = [self.plan["binary"], "--timeout", "300", *arguments]
            return subprocess.run(argv, input=text, text=True, capture_output=True)

        def action():
            run = lambda name, text: command("run", "-", "--name", f"{name}-{id}", text=text)
            rows = lambda: sorted(
                self.rows(f"select id, attempts, result from tasks where job = 'twice-{id}'")
            )
            ends, before = [run("twice", sound)], rows()
            ends += [run("twice", sound), run("twice", sound + line("more")), run("invalid", sound + flaw)]
            after = rows()
            [command("job", "rm", f"{name}-{id}") for name in ("twice", "invalid")]
            return dict(
                codes=[it.returncode for it in ends],
                tasks=len(after),
                unchanged=before == after,
                flaw=flaw,
                outages=[it.stderr[-200:] for it in ends if it.returncode == 3],
            )

        self.call("resubmit", action, id, id)

    def mounted(self, number, path):
        return f"{self.folder}/data/mounts/{number}{path}"

    def mount_user(self, number):
        """The registers again, by a mount that no other thread writes them through."""
        id, key = self.recorder.new_id(), self.random.randrange(REGISTERS)
        path, data = (
            self.mounted(number, f"/reg/{key}/file"),
            pack(id, self.random.choice([10, 10, 90_000, 2_300_000])),
        )

        def write():
            """By a rename, since `open(path, "wb")` would show an empty file first."""
            os.makedirs(folder := self.mounted(number, f"/stage/mount{number}"), exist_ok=True)
            with open(f"{folder}/{id}", "wb") as file:
                file.write(data)
            os.replace(f"{folder}/{id}", path)

        def read():
            try:
                with open(path, "rb") as file:
                    return dict(value=unpack(file.read()))
            except OSError as error:
                if error.errno == errno.ESTALE:
                    raise OSError(error.errno, "it was replaced") from error
                raise

        if self.random.random() < 0.4:
            self.call("put", write, number, id, key=key, crc=zlib.crc32(data[: 1 << 20]), mount=number)
        else:
            self.call("get", read, number, key=key, mount=number)

    def overwriter(self, number: int, key: int) -> None:
        """A file that both mounts overwrite in place, and that is therefore empty now and then."""
        id, path = self.recorder.new_id(), self.mounted(number, f"/overwritten{key}")
        size = self.random.choice([10, 10, 90_000, 2_300_000])

        def write() -> None:
            with open(path, "wb") as file:
                file.write(pack(id, size))

        def read() -> dict[str, object]:
            with open(path, "rb") as file:
                data = file.read()
            if not data or not unpack(data).startswith("damaged"):
                return dict(value=unpack(data) if data else None)
            named = data[:200].decode(errors="replace").split("|")[0]
            return dict(value=named, part=dict(length=len(data), crc=zlib.crc32(data)))

        if self.random.random() < 0.4:
            self.call("overwrite", write, number, id, key=key, size=size, mount=number)
        else:
            self.call("reread", read, number, key=key, mount=number)

    def appender(self, number):
        """Some lines are longer than a page, at whose end Linux splits a write."""
        id = self.recorder.new_id()

        def action():
            with open(self.mounted(number, "/journal"), "ab", buffering=0) as file:
                file.write(pack(id, self.random.choice([0, 0, 0, 5000])) + b"\n")

        self.call("append", action, number, id)

    def bookkeeper(self):
        """All machines append to one file by fsspec."""
        id, files = self.recorder.new_id(), self.random.choice(self.clients).files

        def action():
            with files.open("/ledger", "ab") as file:
                file.write(pack(id, 0) + b"\n")

        self.call("book", action, files, id, refusals=[errno.EBUSY])

    def remover(self):
        """One mount removes an empty directory while the other makes a name in it."""
        path = f"/doomed/{self.recorder.new_id()}"

        def wins(change, number, path, *losses):
            time.sleep(self.random.uniform(0, 0.01))
            try:
                return change(self.mounted(number, path)) is None
            except OSError as error:
                if error.errno not in losses:
                    raise
                return False

        def action():
            os.mkdir(self.mounted(0, path))
            with ThreadPoolExecutor() as pool:
                removed = pool.submit(wins, os.rmdir, 0, path, errno.ENOTEMPTY)
                made = wins(os.mkdir, 1, f"{path}/inside", errno.ENOENT, errno.ESTALE)
            return dict(
                removed=removed.result(), made=made, exists=self.patient.files.exists(f"{path}/inside")
            )

        self.call("rmdir", action, None)

    def use_mounts(self):
        """In a process that starts no other, since a child would save each open file when it closes its copy."""
        self.repeat(
            [(it, 0.3, number) for it in (self.mount_user, self.appender) for number in range(2)]
            + [(self.overwriter, 0.3, number, SHARED) for number in range(2)]
            + [(self.remover, 0.5)]
        )

    def overwrite(self):
        """In a process of its own, since a save first saves what its process has so far written to other files."""
        self.repeat([(self.overwriter, 0.3, number, ALONE) for number in range(2)])

    def submitter(self):
        id, log = self.recorder.new_id(), f"{self.folder}/record/runs.jsonl"
        tasks = {f"{id}.{n}": (0, f"/tally/{self.random.randrange(TALLIES)}/count") for n in range(3)}
        tasks[f"{id}.long"] = (self.random.choice([1, 5, 25]), None)

        def action():
            job = self.patient.executor(f"fn-{id}")
            for task, (seconds, tally) in tasks.items():
                job.options(id=task, priority=100, reads=[tally] * bool(tally)).submit(
                    function, log, seconds, tally
                )
            job.flush()
            job.close()

        self.call("submit", action, self.patient, id, tasks=list(tasks))

    def grower(self):
        """Adds tasks to a job, and counts them by SQL as soon as they are saved."""
        id = self.recorder.new_id()
        count = f"select (select count(*) from tasks where job = '{id}'), (select tasks from jobs where job = '{id}')"

        def action():
            job = self.patient.executor(id)
            [job.submit(abs, n) for n in range(20)]
            job.flush()
            [counts] = self.rows(count)
            job.cancel()
            job.remove()
            return dict(saved=20, counts=counts)

        self.call("grow", action, self.patient, id)

    def work(self):
        if self.host == HUB:
            loops = [(self.patient_prober, 0.1, n, it) for n in range(PARTITIONS) for it in (False, True)] + [
                (self.submitter, 1),
                (self.programmer, 1),
                (self.steerer, 1, "cancel"),
                (self.steerer, 1, "retry"),
                (self.archivist, 3),
                (self.author, 0.5),
                (self.intruder, 2),
                (self.resubmitter, 3),
                (self.inquirer, 1),
                (self.inquirer, 1),
                (self.exporter, 1),
                (self.dawdler, 1),
                (self.grower, 1),
                (self.printer, 0.3),
            ]
        else:
            loops = [
                (self.teller, 0.1),
                (self.prober, 0.05),
                (self.receiver, 0.03),
                (self.register, 0.05),
                (self.mover, 0.1),
            ] * 3 + [
                (self.operator, 0.3),
                (self.shell, 1),
                (self.nester, 1),
                (self.claimer, 0.1),
                (self.bookkeeper, 0.3),
            ]
        self.repeat(loops)

    def repeat(self, loops):
        """Each loop is an action, the mean pause after it, and its arguments."""

        def is_hushed(action):
            with contextlib.suppress(FileNotFoundError), open(f"{self.folder}/hush") as file:
                return file.read() != action.__name__

        def run(action, pause, *arguments):
            while not os.path.exists(f"{self.folder}/stop-{self.host}"):
                if not is_hushed(action):
                    action(*arguments)
                time.sleep(self.random.expovariate(1 / pause))

        threads = [threading.Thread(target=run, args=loop) for loop in loops]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]

    def prepare(self):
        files = self.patient.files
        for n in range(100):
            self.patient.mailbox(f"probe{n}").peek().commit()
        probes = self.rows(
            "select min(mailbox), partition_id from mailboxes where mailbox like 'probe%' group by 2"
        )
        self.plan["probes"] = [name for name, _ in probes]
        self.recorder.note("probes", partitions=dict(probes))
        json.dump(self.plan, open(f"{self.folder}/plan.json", "w"))
        [self.patient.mailbox(f"probe{n}").remove() for n in range(100)]
        [files.makedirs(f"/ring/{parent}") for parent in range(PARENTS)]
        [files.pipe_file(f"/ring/{token}/t{token}.start/inside", b"x") for token in range(TOKENS)]
        [files.pipe_file(f"/tally/{tally}/count", b"0") for tally in range(TALLIES)]
        [files.pipe_file(f"/nest/{leaf}/leaf{leaf}", b"x") for leaf in range(LEAVES)]
        [files.makedirs(path) for path in ("/claims", "/archive/kept", "/doomed")]
        files.pipe({"/journal": b"", "/ledger": b""})
        [self.put(key, files) for key in range(REGISTERS)]
        if os.path.exists(f"{self.folder}/keys/revoked.toml"):
            return
        for command in (
            "credentials issue submitter revoked",
            f"--cluster {self.folder}/keys/revoked.toml fs mkdir /allowed",
            "credentials revoke revoked",
        ):
            subprocess.run([self.plan["binary"], *command.split()], check=True)

    def clear(self):
        """Removes all that the clients have made."""
        for (name,) in self.rows("select job from jobs"):
            job = self.patient.attach(name)
            job.cancel()
            job.wait(120)
            job.remove()
        for path in set(self.patient.files.ls("/", detail=False)) - {"/heirlooms"}:
            self.patient.files.rm(path, recursive=True)
        for (name,) in self.rows("select mailbox from mailboxes where mailbox not like 'pair%'"):
            self.patient.mailbox(name).remove()

    def finish(self):
        """Reads everything back."""
        files, rows = self.patient.files, self.rows
        for (name,) in rows("select job from jobs where job like 'fn-%'"):

            def action():
                job = self.patient.attach(name)
                job.close()
                state = job.wait(60).state
                results = {future.id: future.result() for future in job.completed()}
                marks = {task: files.cat_file(f"/marks/{task}").decode() for task in results}
                logs = {task: (log := job.log(task)) and log.stdout.decode() for task in results}
                return dict(state=state, results=results, marks=marks, logs=logs)

            self.call("results", action, self.patient, job=name)
        for (name,) in rows("select job from jobs where job like 'program-%'"):

            def action():
                job, id = self.patient.attach(name), name.removeprefix("program-")
                if (state := job.wait(60).state) != "done":
                    return dict(
                        state=state,
                        errors=rows(f"select id, attempts, error from tasks where job = '{name}'"),
                    )
                small, large, copy = (
                    files.cat_file(f"/programs/{id}/{it}").decode().strip()
                    for it in ("small", "large", "copy")
                )
                return dict(
                    state=state,
                    marks=[small, large, copy[:12], copy[12:], job.log("make").stdout.decode().strip()],
                )

            self.call("outputs", action, self.patient, job=name)
        everything = lambda folder: {path: files.cat_file(path) for path in files.ls(folder, detail=False)}
        self.call(
            "claims",
            lambda: dict(owners={path: it.decode() for path, it in everything("/claims").items()}),
            files,
        )
        self.call(
            "archives",
            lambda: dict(
                crcs={
                    os.path.basename(path): zlib.crc32(files.cat_file(f"{path}/file"))
                    for path in files.ls("/archive/kept", detail=False)
                }
            ),
            files,
        )
        for name in "journal", "ledger":
            self.call(
                name, lambda: dict(lines=list(map(unpack, files.cat_file(f"/{name}").splitlines()))), files
            )
        self.call("traces", lambda: dict(intruded=files.exists("/intruded")), files)
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline and self.patient.mailbox("printed").peek().letters:
            self.print(60)
        boxes, deadline = ACCOUNTS + self.plan["probes"] + ["receipts"], time.monotonic() + 60
        while time.monotonic() < deadline and (
            any([self.receiver(box, 1000) for box in boxes])
            or rows("select 1 from messages where job is null and receiver not like 'pair%' limit 1")
        ):
            pass
        [self.receiver(box, final=True) for box in boxes]
        [self.list(parent, files, final=True) for parent in range(PARENTS)]
        [self.get(key, files) for key in range(REGISTERS)]
        self.call(
            "activity",
            lambda: dict(
                done=[
                    (at.timestamp() - time.time() + time.monotonic(), int(n))
                    for at, n in rows("select at, sum(done) from activity group by at")
                ]
            ),
            None,
        )
        paths = [f"/tally/{tally}/count" for tally in range(TALLIES)]
        self.call("tallies", lambda: dict(counts={path: int(files.cat_file(path)) for path in paths}), files)


if __name__ == "__main__":
    threading.excepthook = lambda failure: (sys.__excepthook__(*failure[:3]), os._exit(1))
    role, folder, host, seed = sys.argv[1:]
    getattr(Load(folder, int(host), seed), role)()
    os._exit(0)
