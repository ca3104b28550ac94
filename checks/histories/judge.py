"""Holds a record to the promises. Every complaint is (check, text), and promises.py has the checks.

The last state of a mailbox or token leads back through every change that took effect, which gives each change
a number. After that, all of them are counters that only rise, and every answer is a claim about a counter.
"""

import bisect
import errno
import itertools
import math
import re
import zlib
from collections import Counter, defaultdict

from cluster import HUB
from promises import CHECKS, KNOWN_ISSUES, OCCASIONAL, label
from record import ALONE, NO_ROOM, SHARED, pack

ACCOUNTS, OPENING_BALANCE, TOKENS, LEAVES = 6, 100, 4, 4
REASSIGN_S = 10 + 1  # The promise, and a second for the function's interpreter to start.
LATE_S = 2  # A save that an outage has put off undoes nothing that began this long after its caller gave up.
STALL_S = 8
GIVING_UP = ("Unavailable", "OutcomeUnknown", f"OSError: [Errno {errno.EBUSY}]")
ROOM_S = 10  # For a store to find that its disk has room again.
FAILOVER_S = 3  # A query may be lost with the store that it was sent to.
NEEDED = "submit run results tallies program outputs cancel retry archive archives claims author pair nest traces".split()
NEEDED += "resubmit rmdir journal ledger book grow late_read post print overwrite reread".split()
STEADY = (
    "send look step put get mv snapshot query claim append".split()
)  # These must also succeed after the last fault.


LASTING = "scenario undone round command night sight died alarm hang".split()  # These count also when undone.


def group(ops, key):
    groups = defaultdict(list)
    for op in ops:
        groups[key(op)].append(op)
    return groups


def by(op):
    """When it had surely happened. One without an answer may happen at any later time."""
    return op.t1 if op.res == "ok" else math.inf


class Judge:
    def __init__(self, ops):
        # What a restore has taken back counts as never begun, so any trace of it is something that nobody made.
        for span in [op for op in ops if op.f == "undone"]:
            ops = [op for op in ops if op.f in LASTING or not span.since < op.t0 < span.t0]
        self.ops, self.all = ops, group(ops, lambda op: op.f)
        self.ok = group((op for op in ops if op.res == "ok"), lambda op: op.f)
        self.complaints, self.figures, self.judged = [], {}, Counter()
        self.expected = []  # (check, known issue, text) of each failure that a known issue describes.
        self.exercises = {check for op in self.all["scenario"] for check in op.exercises}
        self.changes = defaultdict(list)  # counter -> [(value after it, op)]
        self.claims = defaultdict(list)  # counter -> [(value, op)]
        self.letters, self.credits = {}, {}
        # Changes are put in order from their last state, so these need the record's end.
        whole = [
            self.mail,
            self.tokens,
            self.snapshots,
            self.counters,
            self.results,
            self.programs,
            self.files,
            self.mounts,
            self.printing,
        ]
        for check in [
            self.errors,
            *whole * bool(self.ok["finished"]),
            self.invariants,
            self.registers,
            self.steering,
            self.leases,
            self.minority,
            self.liveness,
            self.roles,
            self.exports,
            self.sights,
            self.coverage,
        ]:
            check()

    def demand(self, holds, check, what, *ops, issue=None):
        """`issue` is the known issue that this very case meets. It counts only while it is listed."""
        self.judged[check] += 1
        if not holds and issue in KNOWN_ISSUES:
            self.expected.append((check, issue, what))
        elif not holds:
            self.complaints.append(
                (check, f"{what}" + "".join(f"\n      {str(vars(op))[:700]}" for op in ops))
            )
        return holds

    def errors(self):
        for op in self.ops:
            if op.f == "round":
                self.demand(op.res != "error", "recovers", "the cluster did not recover", op)
            elif op.f == "command":
                check = (
                    "members"
                    if op.command.startswith(("node", "replicas"))
                    else "night"
                    if "night-" in op.command
                    else "no-error"
                )
                self.demand(op.res != "error", check, "a command failed", op)
            else:
                self.demand(op.res != "error", "no-error", "an error that no fault excuses", op)
        for op in (
            self.all["archive"]
            + self.all["cancel"]
            + self.all["retry"]
            + self.all["outputs"]
            + self.all["results"]
            + self.all["rmdir"]
        ):
            self.demand(
                op.res != "refused", "no-error", "a file that only this client touches was not found", op
            )
        for op in self.ops:
            if getattr(op, "timeout", None) and op.t1 < math.inf:
                gave_up = getattr(op, "why", "").startswith(GIVING_UP)
                self.demand(
                    not gave_up or op.t1 - op.t0 > 0.9 * op.timeout,
                    "patience",
                    "it gave up before its timeout",
                    op,
                )
        full = [op for op in self.all["fault"] if op.name in ("full_disk", "one_short")]
        for op in self.ops:
            if NO_ROOM.search(getattr(op, "why", "")):
                was_full = any(fault.t0 < op.t1 and op.t0 < fault.t1 + ROOM_S for fault in full)
                self.demand(was_full, "room", "it was refused, and no disk was full", op)
        alarms = self.all["died"] + self.all["alarm"]
        for op in alarms or [None]:
            self.demand(not alarms, "stays-up", "a process ended unasked, or logged an alarm", op)

    def coverage(self):
        if not self.demand(
            self.ok["finished"], "coverage", "the trial did not come to its end, so most checks were not made"
        ):
            return
        for f in NEEDED + ["night"] * ("night" in self.exercises):
            self.demand(self.ok[f], "coverage", f"no {f} succeeded")
        for f in STEADY:
            self.demand(
                any(op.t0 > self.ok["calm"][0].t0 for op in self.ok[f]),
                "coverage",
                f"no {f} succeeded after the last fault",
            )
        if "zones" in self.exercises:
            self.demand(sum(op.is_struck for op in self.ok["move"]) > 2, "coverage", "few faults met a move")
        self.demand(any(op.file > 1 for op in self.ok["pair"]), "coverage", "no query saw an author at work")
        for check in sorted(CHECKS.keys() - OCCASIONAL | self.exercises):
            self.demand(self.judged[check], "coverage", f"{check} had nothing to judge")

    def chain(self, changes, last, check):
        """The changes that lead to `last`, oldest first. Just those may have taken effect."""
        known, chain = {op.id: op for op in changes}, []
        while last in known:
            chain.append(known.pop(last))
            last = chain[-1].parent
        self.demand(last == "start", check, f"the last state leads back to {last}, which nobody made")
        for op in known.values():
            self.demand(op.res != "ok", check, "an acknowledged change is lost", op)
        for op in chain:
            self.demand(op.res in ("ok", "maybe"), check, "a change that was turned down took effect", op)
        return chain[::-1]

    def mail(self):
        steps, sends, looks = (
            group(ops, lambda op: op.box) for ops in (self.all["step"], self.all["send"], self.ok["look"])
        )
        finals = {op.box: op for op in self.ok["look"] if op.final}
        self.demand(finals.keys() >= sends.keys(), "coverage", "a mailbox was not read to its end")
        chains = {box: self.chain(steps[box], final.state, "step-atomic") for box, final in finals.items()}
        money = [final.balance for box, final in finals.items() if box.startswith("bank")]
        self.demand(sum(money) == ACCOUNTS * OPENING_BALANCE, "money", f"the accounts end with {money}")
        for box, chain in chains.items():
            letters = self.letters[box] = [letter for step in chain for letter in step.took] + finals[
                box
            ].letters
            place = {letter: n for n, letter in enumerate(letters, 1)}
            self.demand(len(place) == len(letters), "mail-once", f"{box} consumed a letter twice")
            expected = set()
            for op in sends[box]:
                places = [place[letter] for letter in op.letters if letter in place]
                expected.update(op.letters)
                self.demand(
                    len(places) == len(op.letters) or op.res != "ok", "mail-saved", "a letter is lost", op
                )
                self.demand(not places or op.res in ("ok", "maybe"), "mail-once", "a failed send arrived", op)
                self.demand(places == sorted(places), "mail-order", "one send_all arrived out of order", op)
                self.changes["arrived", box] += [(n, op) for n in places[:1]]
                self.claims["arrived", box] += [(n, op) for n in places[-1:] if op.res == "ok"]
            for source, its_chain in chains.items():
                sent = [letter for step in its_chain for to, letter in step.sends if to == box]
                places = [place.get(letter, 0) for letter in sent]
                expected.update(sent)
                self.demand(all(places), "mail-saved", f"a credit from {source} to {box} is lost")
                self.demand(
                    places == sorted(places), "mail-order", f"credits from {source} to {box} are out of order"
                )
            strays = set(letters) - expected
            self.demand(
                not strays or box == "receipts",
                "mail-once",
                f"{box} got what nobody sent: {list(strays)[:3]}",
            )
            counts = list(itertools.accumulate((len(step.took) for step in chain), initial=0))
            self.changes["consumed", box] = list(zip(counts[1:], chain))
            consumed = dict(zip(["start"] + [step.id for step in chain], counts))
            for op in looks[box]:
                if self.demand(
                    op.state in consumed, "look", "a state was seen that is not in the history", op
                ):
                    n = consumed[op.state]
                    self.demand(
                        op.letters == letters[n : n + len(op.letters)], "look", "letters do not fit state", op
                    )
                    self.claims["consumed", box].append((n, op))
                    self.claims["arrived", box].append((n + op.waiting, op))
            # How many credits are unconsumed, as far as this mailbox knows: sent by it, less taken by it.
            made = {letter for its_chain in chains.values() for step in its_chain for _, letter in step.sends}
            open_ = (len(step.sends) - len(made.intersection(step.took)) for step in chain)
            self.credits[box] = dict(zip(counts, itertools.accumulate(open_, initial=0)))

    def printing(self):
        printed, consumed = set(), {}
        for op in self.all["print"]:
            letters = getattr(op, "letters", [])
            again = [consumed[letter] for letter in letters if letter in consumed]
            self.demand(not again, "printed-once", "it printed what the first had consumed", *again[:1], op)
            printed.update(letters)
            consumed |= dict.fromkeys(letters if op.res == "ok" else (), op)
        for op in self.all["post"]:
            fits = {"ok": op.id in printed, "no": op.id not in printed}
            self.demand(fits.get(op.res, True), "printed-once", "its fate is not what the send said", op)

    def sights(self):
        for op in self.ok["sight"]:
            self.demand(op.seen in op.allowed, op.check, f"{op.what} is {op.seen}", op)

    def place_of(self, path, op):
        token, move = path.rsplit("/", 1)[1].split(".")
        if hasattr(op, "is_copy") and move not in self.moves.get(token, ()):
            # Of the moves that were under way at a backup, another may win in the restored cluster.
            move = next((it.parent for it in self.all["mv"] if it.id == move), move)
        if self.demand(
            move in self.moves.get(token, ()), "rename", f"{path} was seen, and is not in the history", op
        ):
            self.claims["token", token].append((self.moves[token][move], op))
            return [(("token", token), self.moves[token][move])]
        return []

    def tokens(self):
        ends = [path.rsplit("/", 1)[1].split(".") for op in self.ok["ls"] if op.final for path in op.tokens]
        self.demand(len(ends) == len(dict(ends)) == TOKENS, "rename", f"the tokens end as {ends}")
        moves, self.moves = group(self.all["mv"], lambda op: op.token), {}
        for token, last in ends:
            chain = self.chain(moves[token], last, "rename")
            self.changes["token", token] = list(enumerate(chain, 1))
            self.moves[token] = {"start": 0} | {op.id: n for n, op in enumerate(chain, 1)}
            taken = {op.parent: op.t0 for op in chain}
            for op in moves[token]:
                self.demand(
                    op.res != "refused" or taken.get(op.parent, math.inf) < op.t1,
                    "rename",
                    "a directory that was there was not found",
                    op,
                )
        for op in self.ok["ls"]:
            [self.place_of(path, op) for path in op.tokens]

    def invariants(self):
        for op in self.ok["snapshot"] + self.ok["query"]:
            for invariant in {"capacity", "leases"} & vars(op).keys():
                self.demand(getattr(op, invariant) == [[0]], invariant, "the query did not give 0", op)
        for op in self.ok["snapshot"]:
            leaves = sorted(path.rsplit("/", 1)[1] for (path,) in op.leaves)
            self.demand(
                leaves == [f"leaf{n}" for n in range(LEAVES)], "no-loop", f"the leaves are {op.leaves}", op
            )
        for op in self.ok["export"]:
            self.demand(op.plain == op.copied == op.chosen, "export", "the three differ", op)
        for op in self.ok["grow"]:
            self.demand(op.counts == [op.saved] * 2, "flush-visible", "SQL lacks tasks that were saved", op)
        for op in self.ok["late_read"]:
            self.demand(op.value == op.opened, "late-read", "these are not the bytes that were opened", op)
        for op in self.ok["pair"]:
            self.demand(
                op.mail <= op.file <= op.mail + 1,
                "client-order",
                f"it shows message {op.mail}, and version {op.file} of the file",
                op,
            )

    def backed_up(self, box, vector):
        """How many of the original's letters a restored mailbox surely has. It also got the credits that were on their way."""
        sent = {
            letter
            for source in self.letters
            for count, step in self.changes["consumed", source]
            for _, letter in step.sends
            if count <= vector["consumed", source]
        }
        late = [n for n, letter in enumerate(self.letters[box], 1) if letter in sent]
        arrived = vector["arrived", box]
        return bisect.bisect_left(
            range(arrived), arrived, key=lambda n: n + len(late) - bisect.bisect_right(late, n)
        )

    def snapshots(self):
        seen = []
        for op in self.ok["snapshot"]:
            places = [place for (path,) in op.tokens for place in self.place_of(path, op)]
            self.demand(
                len(op.tokens) == len(dict(places)) == TOKENS,
                "snapshot-torn",
                "a token is not there once",
                op,
            )
            vector = Counter(dict(places))
            for box, arrived, consumed in op.boxes:
                vector["arrived", box], vector["consumed", box] = arrived, consumed
            for counter in itertools.product(["arrived", "consumed"], self.letters):
                self.claims[counter].append((vector[counter], op))
            credits = sum(
                counts.get(vector["consumed", box], math.nan) for box, counts in self.credits.items()
            )
            self.demand(
                [[credits]] == op.credits, "snapshot-torn", f"{credits} credits should be on their way", op
            )
            seen.append((vector, op))
        seen.sort(key=lambda it: it[0].total())
        # A restored cluster goes on with moves and deliveries, but nobody consumes its mail.
        own = [it for it in seen if not hasattr(it[1], "is_copy")]
        consumed = [
            (Counter({key: n for key, n in it.items() if key[0] == "consumed"}), op) for it, op in seen
        ]
        consumed.sort(key=lambda it: it[0].total())
        for (earlier, one), (later, other) in [*itertools.pairwise(own), *itertools.pairwise(consumed)]:
            self.demand(
                earlier <= later,
                "long-fork",
                f"each lacks something: {earlier - later}, {later - earlier}",
                one,
                other,
            )
        self.figures["overlapping pairs of snapshots on two stores"] = sum(
            a.t1 > b.t0 and a.host != b.host for a, b in itertools.pairwise(self.ok["snapshot"])
        )
        changes = {counter: sorted(its, key=lambda it: it[0]) for counter, its in self.changes.items()}
        for vector, op in seen:
            shown, hidden = [], []
            for counter, its in changes.items():
                edge = bisect.bisect_right(its, vector[counter], key=lambda it: it[0])
                hidden += [change for _, change in its[edge : edge + 8]]
                if hasattr(op, "is_copy") and counter[0] == "arrived":
                    edge = bisect.bisect_right(its, self.backed_up(counter[1], vector), key=lambda it: it[0])
                shown += [change for _, change in its[max(edge - 8, 0) : edge]]
            latest = max((change.t0 for change in shown), default=0)
            pairs = [(a, b) for a in hidden if by(a) < latest for b in shown if by(a) < b.t0]
            for check, bad in (
                ("snapshot-instant", pairs),
                ("snapshot-causal", [(a, b) for a, b in pairs if a.via == b.via]),
            ):
                self.demand(
                    not bad,
                    check,
                    "it shows the second change, and not the first, which was acknowledged "
                    "before the second began",
                    *sum(bad[:1], ()),
                    op,
                )

    def counters(self):
        """Whatever begins after a value was known sees at least that, and a change makes more."""
        names = {"send": "mail-order", "snapshot": "snapshot-stale", "look": "look", "step": "step-atomic"}
        for counter in self.changes.keys() | self.claims.keys():
            known = sorted(
                [(by(op), n, op) for n, op in self.changes[counter] + self.claims[counter]],
                key=lambda it: it[0],
            )
            floors = list(itertools.accumulate(known, lambda a, b: b if b[1] > a[1] else a))
            for rise, points in ((1, self.changes[counter]), (0, self.claims[counter])):
                for n, op in points:
                    if edge := bisect.bisect_left(known, op.t0, key=lambda it: it[0]):
                        _, floor, witness = floors[edge - 1]
                        self.demand(
                            n >= floor + rise,
                            names.get(op.f, "rename"),
                            f"{counter} was {floor} by the first, and later {n} by the second",
                            witness,
                            op,
                        )

    def registers(self):
        """Linearizability by zones (Gibbons and Korach), which is exact when no value is written twice."""
        puts, reads = {op.id: op for op in self.all["put"]}, defaultdict(list)
        by_crc = group(puts.values(), lambda op: (op.key, op.crc))
        for op in self.all["get"]:
            self.demand(
                op.res != "refused" or "replaced" in op.why,
                "register",
                "a file that is always there was not",
                op,
            )
        for op in self.ok["get"]:
            if self.demand(
                op.value in puts and puts[op.value].key == op.key, "register", "nobody wrote that", op
            ):
                reads[op.value].append(op)
        for op in self.ok["snapshot"]:
            self.demand(
                len(op.registers) == len({put.key for put in self.ok["put"][:4]}),
                "snapshot-torn",
                "a file is missing",
                op,
            )
            for path, crc in op.registers:
                writers = by_crc[int(path.split("/")[2]), crc]
                if self.demand(writers, "register", f"nobody wrote that to {path}", op) and len(writers) == 1:
                    if writers[0].res == "ok" or not hasattr(op, "is_copy"):
                        reads[writers[0].id].append(op)
        self.zones(puts, reads)

    def overwrites(self, key: int) -> None:
        """An overwrite empties the file and then fills it. It is refused only if the other mount has filled it meanwhile."""
        writes, reads = {op.id: op for op in self.all["overwrite"] if op.key == key}, defaultdict(list)
        saved = [op for op in writes.values() if op.res == "ok"]
        rereads = [op for op in self.all["reread"] if op.key == key]

        def overlapping(op):
            ends = lambda it: it.t1 if it.res in ("ok", "refused") else math.inf
            return [it for it in writes.values() if it is not op and it.t0 < op.t1 and op.t0 < ends(it)]

        def unfinished(read):
            """One without an answer may have left the file so, until a later one has filled it."""
            filled = max((it.t0 for it in saved if it.t1 < read.t0), default=-math.inf)
            return [it for it in overlapping(read) if it.t1 + LATE_S > filled]

        def may_be_empty(read):
            return not any(it.t1 < read.t0 for it in saved) or unfinished(read)

        def is_true_start(read, write):
            """The save of another file of its process saves as much of an overwrite as has been written."""
            start = pack(write.id, write.size)[:-1][: read.part["length"]]
            is_start = read.part == dict(length=len(start), crc=zlib.crc32(start))
            return key == SHARED and is_start and write in unfinished(read)

        def may_have_saved(write):
            """A refused one has saved its start at most, and one within a page is never split."""
            return write.res != "refused" or (key == SHARED and write.size > 4096)

        for op in writes.values():
            if op.res == "refused":
                has_rival = any(it.mount != op.mount and may_have_saved(it) for it in overlapping(op))
                self.demand(has_rival, "register", "an overwrite was refused for no rival", op)
        for op in rereads:
            if op.res == "refused":
                self.demand(may_be_empty(op), "register", "a file that nobody was changing was not read", op)
            elif op.res == "ok" and op.value is None:
                self.demand(may_be_empty(op), "register", "the file was empty, and nobody had emptied it", op)
            elif op.res == "ok" and self.demand(op.value in writes, "register", "nobody wrote that", op):
                write, is_part = writes[op.value], hasattr(op, "part")
                if is_part:
                    self.demand(is_true_start(op, write), "register", "it is not a whole version", write, op)
                if not is_part or write.res != "refused":  # Its start may be saved, and the rest refused.
                    reads[op.value].append(op)
        self.demand(saved and any(reads.values()), "coverage", f"no overwrite of file {key} was read")
        self.figures["reads of the start of an overwrite"] = sum(
            hasattr(op, "part") for op in self.ok["reread"]
        )
        self.zones(writes, reads)

    def zones(self, puts, reads):
        for its in group(puts.values(), lambda op: op.key).values():
            forward, backward = [], []
            for put in its:
                ops = [put] + reads[put.id]
                if len(ops) > 1:
                    self.demand(put.res in ("ok", "maybe"), "register", "a failed write was read", *ops[:2])
                    self.demand(
                        min(op.t1 for op in ops[1:]) > put.t0,
                        "register",
                        "it was read before it was written",
                        put,
                    )
                if len(ops) > 1 or put.res == "ok":
                    first, last = min(ops, key=by), max(ops, key=lambda op: op.t0)
                    (forward if by(first) < last.t0 else backward).append((by(first), last.t0, first, last))
            forward.sort(key=lambda zone: zone[0])
            clashes = [(a, b) for a, b in itertools.pairwise(forward) if b[0] < a[1]]
            for zone in backward:
                edge = bisect.bisect_left(forward, zone[1], key=lambda it: it[0])
                clashes += [(forward[edge - 1], zone)] if edge and zone[0] < forward[edge - 1][1] else []
            for a, b in clashes:
                self.demand(
                    False,
                    "register",
                    "a value lasted from the first to the second, across another",
                    *a[2:],
                    *b[2:],
                )

    def results(self):
        results = {task: result for op in self.ok["results"] for task, result in op.results.items()}
        ended = {op.id: op.task for op in self.ok["run"]}
        for op in self.ok["submit"]:
            self.demand(
                results.keys() >= set(op.tasks), "task-saved", "an acknowledged task has no result", op
            )
        for op in self.ok["results"]:
            for task, (mark, _, _) in op.results.items():
                self.demand(
                    op.marks[task] == mark and ended.get(mark) == task,
                    "result-once",
                    "two attempts' effects",
                    op,
                )
                self.demand(op.logs[task] == f"{mark}\n", "own-log", f"{task} printed something else", op)
        odd = Counter(self.letters.get("receipts", ()))
        odd.subtract(mark for mark, _, _ in results.values())
        self.demand(not any(odd.values()), "result-once", f"receipts too many {+odd}, too few {-odd}")
        for op in self.ok["tallies"]:
            for path, total in op.counts.items():
                counts = sorted(count for _, tally, count in results.values() if tally == path)
                self.demand(
                    counts == list(range(total)), "task-serial", f"{path} is {total}; tasks read {counts}"
                )

    def programs(self):
        outputs, ended = {op.job: op for op in self.ok["outputs"]}, {op.id: op.task for op in self.ok["run"]}
        for op in self.ok["program"]:
            end = outputs.get(f"program-{op.id}")
            if self.demand(
                end and end.state == "done", "program-done", "a sound program is not done", end or op
            ):
                self.demand(
                    len(set(end.marks)) == 1 and ended.get(end.marks[0]) == op.id,
                    "program-once",
                    "these are not the effects of one attempt that succeeded",
                    end,
                )

    def files(self):
        self.appends("book", "ledger", "fsspec-append")
        crcs = {id: crc for op in self.ok["archives"] for id, crc in op.crcs.items()}
        for op in self.ok["archive"]:
            self.demand(op.read == op.part, "large-file", "a range has other bytes", op)
            self.demand(
                crcs.get(op.id) == (op.crc if op.keep else None),
                "large-file",
                f"in the end it has {crcs.get(op.id)}",
                op,
            )
        owners = {path: owner for op in self.ok["claims"] for path, owner in op.owners.items()}
        for op in self.all["claim"]:
            owner = owners.get(op.path)
            fits = {"ok": owner == op.id, "no": owner != op.id, "refused": owner not in (None, op.id)}
            self.demand(fits.get(op.res, True), "exclusive", f"in the end the file is of {owner}", op)

    def appends(self, f, whole, check):
        lines = [line for op in self.ok[whole] for line in op.lines]
        counts, place = Counter(lines), {line: n for n, line in enumerate(lines, 1)}
        self.demand(
            counts.keys() <= {op.id for op in self.all[f]},
            check,
            "the file has a line that nobody wrote",
        )
        for op in self.all[f]:
            allowed = {"ok": [1], "no": [0], "refused": [0]}.get(op.res, [0, 1])
            self.demand(counts[op.id] in allowed, check, f"its line is there {counts[op.id]} times", op)
        saved = sorted((op for op in self.ok[f] if op.id in place), key=lambda op: place[op.id])
        for one, other in itertools.pairwise(saved):
            self.demand(
                one.t0 < other.t1,
                check,
                "the first line is before the second, which was saved earlier",
                one,
                other,
            )

    def mounts(self):
        self.appends("append", "journal", "append")
        self.overwrites(ALONE)
        self.overwrites(SHARED)
        for op in self.ok["rmdir"]:
            self.demand(op.made == op.exists != op.removed, "rmdir", "not exactly one has won", op)

    def steering(self):
        for op in self.ok["resubmit"]:
            if not self.demand(
                3 not in op.codes, "no-error", "a command found the cluster unavailable for five minutes", op
            ):
                continue
            self.demand(
                op.codes[:2] == [0, 0] and op.codes[2] in (1, 2) and op.unchanged and op.tasks == 299,
                "resubmit",
                "a repeat changed the job, or another file was not refused",
                op,
            )
            self.demand(op.codes[3] == 2, "invalid", "an invalid job did not exit with 2", op)
        those = lambda look, state: sorted(id for id, row in look["tasks"].items() if row[0] == state)
        for op in self.ok["cancel"]:
            attempts = [{id: row[1] for id, row in look["tasks"].items()} for look in (op.first, op.second)]
            self.demand(
                op.first["files"] == op.second["files"] == those(op.second, "done") == op.left,
                "cancel",
                "the files are not those of the tasks that were done when it was cancelled",
                op,
            )
            self.demand(
                op.states == ["cancelled"] and attempts[0] == attempts[1],
                "cancel",
                "a task started afterwards",
                op,
            )
        for op in self.ok["aimed"]:
            last = max((run.t1 for run in self.all["run"] if run.task == op.task), default=0)
            self.demand(last < op.t0 + 5, "cancel", "its program ran on for 5 s", op)
        for op in self.ok["retry"]:
            done, skipped = those(op.first, "done"), ["10", "11", "20", "21", "22", "23", "40"]
            self.demand(
                (those(op.first, "failed"), those(op.first, "skipped"), op.first["files"], len(done))
                == (["5"], skipped, done, 32),
                "retry",
                "the failure has not left what it should",
                op,
            )
            self.demand(
                all(op.first["tasks"][id] == op.second["tasks"].get(id) for id in done),
                "retry",
                "a done task ran again",
                op,
            )
            self.demand(
                op.states == ["failed", "done"]
                and those(op.second, "done") == op.second["files"] == op.left
                and len(op.left) == 40,
                "retry",
                "the retry has not finished the job",
                op,
            )

    def roles(self):
        for op in self.ok["intrusion"]:
            self.demand(op.code != 0, "roles", "it was let in", op)
            self.demand(op.code != 2, "coverage", "the intruder's command is malformed", op)
        for op in self.ok["traces"]:
            self.demand(not op.intruded, "roles", "an intruder's directory exists", op)

    def exports(self):
        """A job's `own` is what its winning attempt wrote. The jobs of one call are in the order of their submission."""
        for op in self.ok["exports"]:
            owns = [job["own"] for job in op.jobs]
            places = [owns.index(it) if it and it in owns else -1 for it in op.sights]
            what = f"the object was {op.sights}, and the jobs wrote {owns}"
            self.demand(min(places) >= 0 and places == sorted(places), "exports", what, op)
            self.demand(places[-1] == len(owns) - 1, "exports", what, op)
            for n, job in enumerate(op.jobs):
                if job["code"] == 0:
                    fits = job["at_end"] in owns[n:] and job["copy"] == job["own"] is not None
                else:
                    fits = n < len(owns) - 1 and "later job" in str(job["errors"])
                self.demand(fits, "exports", f"a job ended with {job}, among {owns}")
                staged = "/.outside/" + re.sub(":/+", "/", op.url)
                due = [["wrote", path] for path in (staged, f"/{job['name']}/small") if job["own"]]
                self.demand(job["lineage"] == due, "lineage", f"the record of {job} is not {due}")

    def leases(self):
        runs, slowest = group(self.all["run"], lambda op: op.task), []
        for its in runs.values():
            for one, other in itertools.pairwise(its):
                self.demand(
                    one.t1 < other.t0 or one.t1 == math.inf,
                    "one-run",
                    f"a task ran in two places for {one.t1 - other.t0:.1f} s",
                    one,
                    other,
                )
        self.figures["functions and programs that were cut short"] = sum(
            op.res == "maybe" for op in self.all["run"]
        )
        for op in self.ok["aimed"]:
            self.demand(
                len(runs[op.task]) > 1,
                "reassign",
                "its worker was lost, and it did not run again in a minute",
                op,
            )
        for fault in self.ok["fault"]:
            is_silenced = (
                fault.name in ("pause_worker", "cut_worker", "cut_then_pause")
                and fault.t1 - fault.t0 > REASSIGN_S
            )
            if fault.name.endswith("kill_worker") or is_silenced:
                others = [
                    op
                    for op in self.ok["fault"]
                    if op is not fault and op.t0 < fault.t0 + REASSIGN_S and op.t1 + 2 > fault.t0
                ]
                harmed = {host for op in others for host in op.harmed}
                # The promise needs a majority, and a worker that is well.
                if (
                    sum(host < 200 for host in harmed) > 1
                    or sum(host > 200 for host in harmed | set(fault.harmed)) > 2
                ):
                    continue
                for its in runs.values():
                    for one, other in itertools.pairwise(its):
                        if (
                            [one.host] == fault.harmed
                            and one.t0 < fault.t0 < one.t1 + 0.3
                            and one.res == "maybe"
                        ):
                            slowest.append(other.t0 - fault.t0)
                            self.demand(
                                slowest[-1] < REASSIGN_S,
                                "reassign",
                                f"{slowest[-1]:.1f} s",
                                fault,
                                one,
                                other,
                                *others,
                            )
        self.figures["reassignments timed, slowest"] = (len(slowest), round(max(slowest, default=0), 1))

    def minority(self):
        tried, calls = 0, group((op for op in self.ops if hasattr(op, "via")), lambda op: op.host)
        for fault in self.ok["fault"]:
            for op in calls.get(getattr(fault, "isolated", None), ()):
                if fault.t0 < op.t0 and op.t1 < fault.t1 - 0.001:
                    tried += 1
                    self.demand(
                        op.res in ("no", "maybe"), "minority", "a store that was cut off answered", fault, op
                    )
        self.figures["calls to a store that was cut off"] = tried

    def liveness(self):
        """What the hub, which reaches every store, may expect while just one thing is wrong."""
        probes, worst = [op for op in self.all["send"] if op.host == HUB], Counter()
        for fault in (op for op in self.ok["fault"] if op.solo):
            check, issue = "writes-go-on", None
            if hasattr(fault, "restarted"):
                check = "excused-serves" if fault.is_late else "majority-serves"
                # Only the wait until the missing store is started is judged here, and `recovers` has the rest.
                if not fault.is_late and getattr(fault, "stores", None) == 3:
                    issue = "restart-before-excuse"
            waits = [
                (min(op.t1, fault.t1) - max(op.t0, fault.t0), op)
                for op in probes
                if op.t0 < fault.t1 and op.t1 > fault.t0
            ]
            if waits and (check != "writes-go-on" or check in self.exercises):
                wait, op = max(waits, key=lambda it: it[0])
                worst[fault.name] = max(worst[fault.name], round(wait, 1))
                what = f"a write waited for {wait:.1f} s or more"
                self.demand(wait < STALL_S, check, what, fault, op, issue=issue)
            for wait, op in waits if hasattr(fault, "down") else ():
                homes = self.ok["probes"][-1].partitions
                if homes[op.box] not in fault.down and homes.get(op.sender) not in fault.down:
                    self.demand(wait < STALL_S, "others-go-on", f"a write waited for {wait:.1f} s", fault, op)
            if "queries-go-on" in self.exercises:
                since = fault.t0 + FAILOVER_S * (fault.name in ("kill", "pause", "isolate"))
                for op in self.all["query"]:
                    if since < op.t0 < fault.t1:
                        self.demand(op.res == "ok", "queries-go-on", f"a query failed in {fault.name}", op)
        self.figures["longest wait of a write, by fault"] = dict(worst)
        if "no-rerun" in self.exercises:
            for op in self.ok["night"]:
                self.demand(not op.reruns, "no-rerun", f"{op.reruns} tasks ran again", op)
            for op in self.all["run"]:
                self.demand(op.res != "maybe", "no-rerun", "a function or program was stopped", op)
        for op in self.ok["progress"]:
            self.demand(
                op.status or not op.behind,
                "catch-up-first",
                f"`status` exits with 0, but {op.behind} are behind",
                op,
            )
        if looks := self.ok["progress"]:
            behind = [op for op in looks[-10:] if op.behind]
            self.demand(not behind, "catch-up", "it has not caught up", *behind[-1:])
            self.figures["seconds until it was last behind"] = round(
                max(op.t0 - looks[0].t0 for op in looks[:1] + [op for op in looks if op.behind])
            )

    def totals(self):
        return Counter(
            {
                "calls": sum(hasattr(op, "via") or op.f in ("command", "intrusion") for op in self.ops),
                "faults": sum(len(op.names) for op in self.all["round"]),
                "changes of members": sum(
                    op.command.startswith(("node join", "node remove")) for op in self.ok["command"]
                ),
                "night tasks": sum(op.tasks for op in self.ok["night"]),
                "runs of functions and programs": len(self.all["run"]),
            }
        )

    def report(self):
        for f, ops in sorted(self.all.items()):
            if len(ops) > 1:
                print(f"  {f:9} {len(ops):7}  {dict(Counter(op.res for op in ops))}")
        print("  faults:", dict(Counter(name for op in self.all["round"] for name in op.names)))
        print(
            "  commands:",
            dict(Counter(" ".join(filter(str.isalpha, op.command.split()[:2])) for op in self.ok["command"])),
        )
        rates = sorted(n for op in self.ok["activity"] for _, n in op.done) or [0]
        print(
            "  night tasks:",
            sum(op.tasks for op in self.ok["night"]),
            "; a second, by quartile:",
            [rates[(len(rates) - 1) * n // 4] for n in range(1, 5)],
            "; on average:",
            sum(rates) // len(rates),
            "; deltas:",
            sum(op.count for op in self.all["deltas"]),
        )
        for name, figure in self.figures.items():
            print(f"  {name}: {figure}")
        for check, issue, what in self.expected:
            print(f"KNOWN {label(check)}, by {issue}: {what}")
        for check, its in group(self.complaints, lambda it: it[0]).items():
            print(f"VIOLATION {label(check)}, {len(its)} of {self.judged[check]}:")
            for _, text in its[:3]:
                print("   ", text)
