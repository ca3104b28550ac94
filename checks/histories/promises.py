"""Each check, the ids of PROMISES.md that it tests, and what it demands."""

from pathlib import Path

# known_issues.py sees to it that these scripts are exactly the issues that the documents list.
KNOWN_ISSUES = [
    path.stem for path in (Path(__file__).resolve().parents[1] / "known").iterdir() if path.is_file()
]

CHECKS = {
    "mail-saved": ("B2 B13 N1 N3", "every acknowledged letter, and every letter of a step, arrives"),
    "mail-once": ("B8 B13 M4", "no letter is consumed twice, or arrives though its send failed for sure"),
    "printed-once": (
        "B8 F9",
        "`mail receive` prints each acknowledged letter, and again only if it had not ended well",
    ),
    "mail-order": ("B7 M1", "no letter overtakes one that was acknowledged before its send began"),
    "step-atomic": ("B8 B9 M2 M4", "the last state leads back through just the steps that took effect"),
    "money": ("B8 B9", "accounts that pay each other by steps keep their total"),
    "look": ("B12 N3 M3", "a look at a mailbox is fresh, and shows just what its state has not consumed"),
    "register": (
        "B3 B12 N1 N3 F1 F2 F3 M4 U1 D1",
        "files that all replace and read, also by mounts, are whole and linearizable",
    ),
    "large-file": ("B3 F3 F4 D1", "large files keep their bytes, also for a reader while they are moved"),
    "late-read": ("F3", "a file that is replaced while it is open never gives other bytes"),
    "rename": ("F2 F6", "directory renames form one chain, and listings are fresh"),
    "no-loop": ("F5", "directories that are moved into each other at once are all still there"),
    "exclusive": ("F7", "an exclusive creation has one winner"),
    "rmdir": ("F8", "of an `rmdir` and a new name in that directory, just one succeeds"),
    "append": ("U1 U2", "lines that two mounts append are all there, once and in order"),
    "fsspec-append": ("B3 P5", "lines that all machines append by fsspec are all there, once and in order"),
    "flush-visible": ("Q1 P2", "SQL counts every task whose `flush` has returned"),
    "snapshot-stale": ("B10 B12 Q1", "a snapshot has all that was known before it began"),
    "snapshot-torn": ("B10 Q2 Q3", "a transaction sees each directory, file and forwarded letter once"),
    "long-fork": ("B10", "any two snapshots are in one order"),
    "snapshot-causal": ("B10", "a snapshot with one connection's later write has its earlier one"),
    "client-order": ("B10", "a snapshot with a client's message has the file that it had saved before"),
    "snapshot-instant": (
        "Q4",
        "a snapshot with anybody's write has all that were acknowledged before that began",
    ),
    "capacity": ("B11", "the operator's query of capacity against leases gives 0"),
    "leases": ("B5", "no task has two rows in `leases`"),
    "one-run": ("B5 J13", "no function or program runs in two places at once"),
    "reassign": ("B6 B13", "a dead worker's task runs elsewhere within 10 s"),
    "task-saved": ("B1 B13 N1 J7 P2", "every acknowledged function has a result"),
    "result-once": ("B4 J1 P1", "a function's result, file and letter are those of one attempt"),
    "own-log": ("P1 P9", "a function's log is just what the attempt that counts has printed"),
    "task-serial": ("J3", "functions that add one to a file lose no update"),
    "program-done": (
        "B1 J7 J14",
        "every acknowledged program is done, with one retry for one failure of its own",
    ),
    "program-once": (
        "B4 J1 J2 J12",
        "a program's outputs and log, and the next task's copy, are those of one attempt",
    ),
    "night": ("B1 B4 B7 B15 N4 J1 J2 J24", "every night is submitted, ends and passes `verify`"),
    "resubmit": ("J4 J24", "the same file again changes nothing, and another under that name is refused"),
    "invalid": ("J5", "an invalid job ends as such"),
    "cancel": ("J9 J11", "after a cancellation nothing starts or takes effect, and what ran is stopped"),
    "retry": ("J6 J10 J11", "a failure skips just what waits for it, and a retry runs just that"),
    "minority": ("B12 C22", "a store that is cut off gives no answer"),
    "writes-go-on": ("B14 C2", "with one store or link harmed, no write waits for 8 s"),
    "others-go-on": (
        "B14 C11",
        "while some partitions have no majority, the others take writes, new jobs end, and files are read",
    ),
    "queries-go-on": ("N6 C2 C5 Q5", "with one store or link harmed, every query is answered"),
    "no-rerun": ("N5 N6 J8 C5", "with one store or link harmed, no task runs again"),
    "majority-serves": ("C3", "a majority with intact disks serves, also after a restart"),
    "excused-serves": ("C21", "the others can restart without a store that has been away for 15 s"),
    "catch-up": ("C4", "a store that was away for long catches up under load"),
    "catch-up-first": ("N3 C6", "`status` exits with 0 only when that store has caught up"),
    "recovers": ("C1 C8", "`status` exits with 0 within two minutes of a round's last fault"),
    "members": ("C7", "stores join, drain and leave under faults"),
    "stays-up": ("N2 C10 Q7", "no process ends unasked, panics, or says that replicas differ"),
    "no-error": ("N2 U3", "no call ends in an error that no fault excuses"),
    "patience": ("M6 F3", 'a client says "unavailable" only after its whole timeout'),
    "room": ("D3", "a call is refused for want of disk only while a disk is full"),
    "deleting": (
        "D3",
        "stores that are short of room refuse a new file, and let old ones be read and deleted",
    ),
    "transfer": ("F11", "a large file is put and got over a slow link"),
    "restored": ("C12", "a restore gives the files of the backup, and no later ones"),
    "forced": (
        "C13",
        "a lost majority is reported; an unsafe recovery cancels running jobs, and keeps older files",
    ),
    "wiretap": ("S5", "the network reads nothing, replays nothing, and changes bytes to no effect"),
    "stranger": (
        "S5 S10",
        "a stranger gets `/health`, and nothing else; a store's own port takes no TLS 1.2",
    ),
    "steady": ("C20", "with no fault, no partition has an election"),
    "rights": ("S3", "each role may do just what its table says"),
    "secrets": ("S8", "a program can read no credential"),
    "buried": ("F12", "a file can be read though a move has made its path very long"),
    "priority": ("J15", "an urgent job passes a crowd that fills all slots"),
    "wide": ("J16", "a wide task is not starved by that crowd"),
    "roles": ("S1 S2", "neither an observer nor a revoked credential can write"),
    "coverage": (
        "",
        "every workload got answers, also after the last fault, and every check had something to judge",
    ),
}
# These need particular faults. A scenario names those that it must exercise.
OCCASIONAL = {
    "reassign",
    "minority",
    "writes-go-on",
    "queries-go-on",
    "no-rerun",
    "majority-serves",
    "excused-serves",
    "catch-up",
    "catch-up-first",
    "members",
    "night",
    "room",
    "others-go-on",
    "deleting",
    "transfer",
    "restored",
    "forced",
    "wiretap",
    "stranger",
    "steady",
    "rights",
    "secrets",
    "buried",
    "priority",
    "wide",
}


def label(check):
    return f"{check} [{CHECKS[check][0]}]"
