"""Tells one lie at a time in an honest record. The check that it names must complain more than it did."""

import copy
import zlib
from collections import Counter
from types import SimpleNamespace

from cluster import HUB
from judge import Judge
from promises import CHECKS, label
from record import ALONE, SHARED, pack


class Liar:
    def __init__(self, ops):
        self.ops = list(ops)

    def take(self, f, where=lambda op: True, at=0.5):
        """A copy of an acknowledged call, which takes its place in the record."""
        places = [n for n, op in enumerate(self.ops) if op.f == f and op.res == "ok" and where(op)]
        n = places[min(int(len(places) * at), len(places) - 1)]
        self.ops[n] = copy.deepcopy(self.ops[n])
        return self.ops[n]

    def add(self, like, **changes):
        self.ops.append(SimpleNamespace(**(vars(like) | changes)))
        self.ops.sort(key=lambda op: op.t0)

    def again_later(self, f, where=lambda op: True):
        late = self.take(f, at=0.9)
        self.add(self.take(f, where, 0.1), id="lie", t0=late.t0, t1=late.t1)

    def change(self, f, where=lambda op: True, **changes):
        vars(self.take(f, where)).update(changes)

    def read_part(self, key, skip=0, delay=0):
        """With no `skip` and no `delay`, it is the true start of an overwrite that is under way."""
        write = self.take("overwrite", lambda op: op.key == key and op.size > 5000)
        part = dict(length=4096, crc=zlib.crc32(pack(write.id, write.size)[skip : skip + 4096]))
        times = dict(t0=write.t1 + delay, t1=write.t1 + 2 * delay) if delay else {}
        self.add(write, id="lie", f="reread", value=write.id, part=part, **times)

    def refuse_both(self, key, size):
        for mount in range(2):
            changes = dict(id=f"lie{mount}", t0=-2, t1=-1, res="refused", key=key, size=size, mount=mount)
            self.add(self.take("overwrite"), **changes)

    def swap_sends(self):
        one = self.take("send", lambda op: op.host == HUB)
        other = self.take("send", lambda op: op.host == HUB and op.box == one.box and op.t0 > one.t1, 0)
        one.letters, other.letters = other.letters, one.letters

    def swap_credits(self):
        self.take("step", lambda op: len(op.sends) > 1 and op.sends[0][0] == op.sends[-1][0]).sends.reverse()

    def double_letter(self):
        step = self.take("step", at=1)
        step.took.append(step.took[0])

    def fork(self):
        op = self.take("snapshot")
        boxes = copy.deepcopy(op.boxes)
        boxes[0][1] += 1
        op.boxes[1][1] += 1
        self.add(op, id="lie", boxes=boxes)

    def hide_cause(self):
        """The snapshot lasts long, so it is not stale; but it lacks one mailbox's early letters."""
        op = self.take("snapshot")
        op.t0 = 0
        next(box for box in op.boxes if box[0].startswith("probe"))[1] //= 2

    def other_result(self, part, value):
        next(result for result in self.take("results").results.values() if result[1])[part] = value

    def other_log(self):
        logs = self.take("results", lambda op: op.logs).logs
        logs[next(iter(logs))] = "lie"

    def answer_alone(self):
        cut = self.take("fault")
        cut.isolated, cut.t1 = 1, cut.t0 + 1
        self.add(self.take("get"), host=1, t0=cut.t0 + 0.1, t1=cut.t0 + 0.2)

    def slow_reassignment(self):
        run = self.take("run")
        self.add(self.take("fault"), name="kill_worker", harmed=[run.host], t0=-100, t1=-99)
        self.add(run, id="lie1", task="lie", t0=-101, t1=-100, res="maybe")
        self.add(run, id="lie2", task="lie", t0=-88, t1=-87)

    def drop(self, unwanted):
        self.ops = [op for op in self.ops if not unwanted(op)]

    def exercising(self, check):
        self.take("scenario").exercises.append(check)

    def solo_fault(self, around, **fields):
        self.add(self.take("fault"), id="lie", solo=True, t0=around.t0 - 5, t1=around.t0 + 20, **fields)

    def stall(self, check, **fields):
        self.exercising(check)
        op = self.take("send", lambda op: op.host == HUB)
        op.t1 = op.t0 + 19
        self.solo_fault(op, **fields)

    def stall_beside_outage(self):
        self.stall("others-go-on", down=[])

    def other_sight(self, check):
        self.change("sight", lambda op: op.check == check and op.seen in op.allowed, seen="lie")

    def undo_a_step(self):
        step = self.take("step")
        self.add(self.take("calm"), id="lie", f="undone", since=step.t0 - 1e-6, t0=step.t0 + 1e-6)

    def failed_query(self):
        self.exercising("queries-go-on")
        op = self.take("query")
        op.res = "no"
        self.solo_fault(op)

    def rerun(self):
        self.exercising("no-rerun")
        self.change("run", res="maybe")

    def lagging(self, status):
        self.add(self.take("calm"), id="lie", f="progress", status=status, behind=["3"])

    def later_write(self):
        """As `hide_cause`, but no two calls share a connection."""
        self.hide_cause()
        self.ops = [
            SimpleNamespace(**vars(op) | dict(via=op.id)) if hasattr(op, "via") else op for op in self.ops
        ]

    def other_mark(self):
        self.take("outputs", lambda op: op.state == "done").marks[1] = "lie"

    def rerun_by_retry(self):
        self.take("retry").second["tasks"]["1"][1] += 1

    def overlap(self):
        run = self.take("run", lambda op: op.t1 - op.t0 > 0.5)
        self.add(run, id="lie", t0=run.t0 + 0.1)


SIGHTS = """others-go-on deleting transfer restored forced wiretap stranger steady rights secrets buried
    priority wide duels backup evicted cramped shared-blobs clone upgrade
    two-holders zones teams ceilings pause shapes values""".split()
LIES = [
    (
        "mail-saved",
        "an acknowledged letter never comes",
        lambda it: it.add(it.take("send"), id="lie", letters=["lie"]),
    ),
    ("mail-once", "a letter is consumed twice", Liar.double_letter),
    ("mail-once", "an 'unavailable' send arrives", lambda it: it.change("send", res="no")),
    ("mail-order", "a sender's two letters are swapped", Liar.swap_sends),
    ("mail-order", "two credits are swapped", Liar.swap_credits),
    ("step-atomic", "two steps from one state both win", lambda it: it.add(it.take("step"), id="lie")),
    ("step-atomic", "a refused step takes effect", lambda it: it.change("step", res="refused")),
    (
        "money",
        "money appears",
        lambda it: it.change("look", lambda op: op.final and op.box == "bank0", balance=999),
    ),
    ("look", "a stale look", lambda it: it.again_later("look")),
    ("look", "letters that do not fit the state", lambda it: it.change("look", letters=["lie"])),
    ("register", "a stale read", lambda it: it.again_later("get")),
    (
        "register",
        "a stale read of an overwritten file",
        lambda it: it.again_later("reread", lambda op: op.value),
    ),
    ("register", "a part of an overwrite is not its start", lambda it: it.read_part(SHARED, skip=1)),
    ("register", "a finished overwrite is read in part", lambda it: it.read_part(SHARED, delay=1e-6)),
    ("register", "a process's only file is read in part", lambda it: it.read_part(ALONE)),
    ("register", "two short overwrites refuse each other", lambda it: it.refuse_both(SHARED, 10)),
    ("register", "two lone overwrites refuse each other", lambda it: it.refuse_both(ALONE, 2_300_000)),
    ("register", "damaged bytes", lambda it: it.change("get", value="damaged")),
    ("rename", "two renames of one name both win", lambda it: it.add(it.take("mv"), id="lie")),
    ("rename", "a stale listing", lambda it: it.again_later("ls", lambda op: op.tokens)),
    ("snapshot-stale", "a stale snapshot", lambda it: it.again_later("snapshot")),
    ("snapshot-torn", "a moved directory is missing", lambda it: it.take("snapshot").tokens.pop()),
    ("snapshot-torn", "a credit is nowhere", lambda it: it.change("snapshot", credits=[[-1]])),
    ("long-fork", "two snapshots disagree on the order", Liar.fork),
    ("snapshot-causal", "a connection's later write without its earlier", Liar.hide_cause),
    ("capacity", "capacity differs from leases", lambda it: it.change("snapshot", capacity=[[1]])),
    ("leases", "two leases", lambda it: it.change("snapshot", leases=[[1]])),
    ("task-saved", "an acknowledged task is lost", lambda it: it.take("submit").tasks.append("lie")),
    ("result-once", "the result is another attempt's", lambda it: it.other_result(0, "lie")),
    ("own-log", "a log has another's line", Liar.other_log),
    ("task-serial", "a task read an old file", lambda it: it.other_result(2, -1)),
    ("one-run", "a task runs in two places", Liar.overlap),
    ("reassign", "a reassignment takes 12 s", Liar.slow_reassignment),
    ("minority", "a store that is cut off answers", Liar.answer_alone),
    ("snapshot-instant", "anybody's later write without an earlier one", Liar.later_write),
    (
        "client-order",
        "a message without its file",
        lambda it: it.change("pair", lambda op: op.mail == op.file > 1, file=0),
    ),
    ("large-file", "a range has other bytes", lambda it: it.change("archive", read=0)),
    ("large-file", "a large file is lost", lambda it: it.take("archives").crcs.clear()),
    ("late-read", "an open file gives its successor's bytes", lambda it: it.change("late_read", value="lie")),
    (
        "patience",
        "a client gives up at once",
        lambda it: it.change("archive", res="no", why="Unavailable: lie"),
    ),
    ("no-loop", "a tree is lost", lambda it: it.take("snapshot").leaves.pop()),
    ("exclusive", "two creations both win", lambda it: it.add(it.take("claim"), id="lie")),
    ("rmdir", "both sides win", lambda it: it.change("rmdir", made=True, removed=True)),
    ("append", "an appended line is lost", lambda it: it.take("journal").lines.remove(it.take("append").id)),
    ("append", "appended lines change places", lambda it: it.take("journal").lines.reverse()),
    (
        "fsspec-append",
        "an appended line is lost",
        lambda it: it.take("ledger").lines.remove(it.take("book").id),
    ),
    (
        "flush-visible",
        "SQL lacks a saved task",
        lambda it: it.change("grow", lambda op: op.counts == [20, 20], counts=[19, 19]),
    ),
    (
        "room",
        "a refusal with no full disk",
        lambda it: it.add(it.take("get"), id="lie", t0=-2, t1=-1, res="no", why="too little free disk"),
    ),
    ("resubmit", "another file is taken for the same", lambda it: it.change("resubmit", codes=[0, 0, 0, 2])),
    ("invalid", "an invalid job is done", lambda it: it.change("resubmit", codes=[0, 0, 1, 0])),
    (
        "program-done",
        "a sound program fails",
        lambda it: it.change("outputs", lambda op: op.state == "done", state="failed"),
    ),
    ("program-once", "two outputs are of two attempts", Liar.other_mark),
    (
        "cancel",
        "a file appears after a cancellation",
        lambda it: it.take("cancel").second["files"].append("40"),
    ),
    ("retry", "a retry runs a done task", Liar.rerun_by_retry),
    ("retry", "a failed task leaves its file", lambda it: it.take("retry").first["files"].append("5")),
    ("retry", "`job rm` takes the files", lambda it: it.change("retry", left=[])),
    ("writes-go-on", "a write waits for 19 s", lambda it: it.stall("writes-go-on")),
    (
        "majority-serves",
        "a restarted majority serves nothing, beyond the known issue",
        lambda it: it.stall("majority-serves", restarted=[1], is_late=False, stores=5),
    ),
    (
        "excused-serves",
        "the same, long after",
        lambda it: it.stall("excused-serves", restarted=[1], is_late=True, stores=3),
    ),
    ("queries-go-on", "a query fails", Liar.failed_query),
    ("no-rerun", "a live worker's task is stopped", Liar.rerun),
    ("catch-up", "a store never catches up", lambda it: it.lagging(1)),
    ("catch-up-first", "`status` is content too soon", lambda it: it.lagging(0)),
    ("printed-once", "a consumed letter is printed again", lambda it: it.again_later("print")),
    ("printed-once", "a letter is never printed", lambda it: it.add(it.take("post"), id="lie")),
    ("others-go-on", "a partition with a majority stalls", Liar.stall_beside_outage),
    ("step-atomic", "a step outlasts the restore that took it back", Liar.undo_a_step),
    *[(check, "something else is seen", lambda it, check=check: it.other_sight(check)) for check in SIGHTS],
    (
        "exports",
        "a losing attempt's object is seen",
        lambda it: it.take("exports").sights.insert(0, "lie 12"),
    ),
    (
        "exports",
        "an earlier job replaces a later one's object",
        lambda it: it.take("exports", lambda op: len(set(op.sights)) > 1).sights.reverse(),
    ),
    (
        "exports",
        "a job is done before its export",
        lambda it: it.take("exports").jobs[-1].update(at_end=None),
    ),
    ("lineage", "a record is lost", lambda it: it.take("exports").jobs[-1]["lineage"].pop()),
    ("export", "`COPY` loses its rows", lambda it: it.change("export", copied=[])),
    ("roles", "an observer writes", lambda it: it.change("intrusion", code=0)),
    (
        "night",
        "verify fails",
        lambda it: it.change("command", lambda op: op.command.startswith("verify"), res="error"),
    ),
    (
        "members",
        "a drain fails",
        lambda it: it.add(it.take("calm"), f="command", command="node drain store-1", res="error"),
    ),
    ("recovers", "the cluster stays unhealthy", lambda it: it.change("round", res="error")),
    ("stays-up", "a store dies", lambda it: [it.add(it.take("calm"), f="died") for _ in range(2)]),
    ("no-error", "a read fails oddly", lambda it: it.change("get", res="error")),
    ("coverage", "no query ever succeeds", lambda it: it.drop(lambda op: op.f == "snapshot")),
    (
        "coverage",
        "reads never succeed again",
        lambda it: it.drop(lambda op: op.f == "get" and op.t0 > it.ops[len(it.ops) // 4].t0),
    ),
    ("coverage", "the trial ends early", lambda it: it.drop(lambda op: op.f == "finished")),
]
assert {check for check, _, _ in LIES} == CHECKS.keys(), "each check needs a lie"


def not_caught(lies, honest):
    """Returns those that were missed, or that this record has no call for. They are told again in the next."""
    count, left = lambda judge: Counter(check for check, _ in judge.complaints), []
    for lie in lies:
        check, story, tell = lie
        try:
            tell(liar := Liar(honest.ops))
        except (IndexError, StopIteration, ValueError):
            left.append(lie)
            continue
        if check in count(Judge(liar.ops)) - count(honest):
            print(f"  a lie was caught by {label(check)}: {story}", flush=True)
        else:
            left.append(lie)
    return left
