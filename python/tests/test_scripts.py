"""A script's classes and globals, and what it takes from modules, give the answers of a process pool."""

import os
import pickle
import subprocess
import sys

import numpy
import pytest
from helpers import notebook
from numpy.lib.stride_tricks import as_strided, sliding_window_view

from tablestack import memory_maps, pickling

HELPERS = """
import collections, dataclasses, enum, functools
class Absent: pass
@dataclasses.dataclass
class Config:
    cutoff: int = 0
MISSING, ABSENT, SETTINGS, CONFIG, TABLE, HELD = object(), Absent(), {"cutoff": 0}, Config(), {}, {"n": 0}
PLUGINS, NAMED, KEPT, build, is_loaded = [], {}, None, "hg38", False
NESTED, NODES, OUTER = {"qc": {"n": 0}}, [Config(), Config()], {"inner": []}
INNER = OUTER["inner"]
def look_up(default=ABSENT): return MISSING, default
def cutoffs(): return SETTINGS["cutoff"], CONFIG.cutoff
def load():
    global is_loaded
    if not is_loaded:
        TABLE["gene"], is_loaded = 17, True
def set_held(n): HELD["n"] = n
def held(given=HELD): return given["n"]
def on(wanted, wrap):
    def decorate(function):
        def wrapper():
            global build
            build = wanted
            return function()
        return functools.wraps(function)(wrapper) if wrap else wrapper
    return decorate
class Plugin:
    name = None
    def __init_subclass__(cls):
        PLUGINS.append(cls)
        NAMED[cls.name] = cls
SAMPLES, READERS, LARGE, COUNTS = ["a", "b", "c"], {}, {n: [n] for n in range(5000)}, collections.Counter()
def leave_out(name):
    global SAMPLES
    SAMPLES = [it for it in SAMPLES if it != name]
@functools.cache
def lasting(): return [SETTINGS]
class Reader:
    suffixes, steps = ("txt",), []
    def __init_subclass__(cls):
        READERS.update(dict.fromkeys(cls.suffixes, cls.__name__))
        cls.steps.append("close")
class Text(Reader): pass
class Known(enum.EnumMeta):
    def __iter__(cls): return (it for it in super().__iter__() if it.name != "UNKNOWN")
class Tabled(type):
    def __new__(meta, name, bases, body, *, table): return super().__new__(meta, name, bases, body | {"table": table})
TOOLS, RUNS, STAGES, BY_GROUP, FIELDS, CODES, WORDS, TABLES, COUNTED = {}, {}, [], {}, {}, {}, [], {}, {}
class Tool:
    name = "plain"
    def run(self): return "base"
    def __init_subclass__(cls, name=None, group="none", abstract=False):
        COUNTED[cls] = 0
        if not abstract:
            TOOLS[name or cls.name], RUNS[cls.__name__] = cls, cls.run
            STAGES.append(cls), BY_GROUP.setdefault(group, []).append(cls)
class Usual(Tool): pass
class Field:
    def __set_name__(self, owner, name): FIELDS.setdefault(owner, {})[name] = self
class Coded(enum.Enum):
    def __init__(self, code): CODES[code] = self
class Worded:
    def __init_subclass__(cls, word="none"): WORDS.append(word)
class Filing(type):
    def __new__(meta, name, bases, body):
        TABLES[body.get("table")] = kind = super().__new__(meta, name, bases, body)
        return kind
import re
RANKED, HELP, MADE, LISTS = [], {}, {}, collections.defaultdict(list)
class Ranked:
    def __init_subclass__(cls, rank=0, key=None):
        RANKED.append((rank, cls))
        HELP[cls], MADE[key] = cls.__doc__, cls()
class Checking(type):
    def __init__(cls, name, bases, body): assert "run" in body or "name" not in body
class Splitter:
    def __init__(self): self.pattern, self.memo = re.compile(" "), {}
    def split(self, text): return self.memo.setdefault(text, self.pattern.split(text))
class Limits: __slots__ = ("most",)
SPLITTER, LIMITS = Splitter(), Limits()
LIMITS.most = 1
def split(text): return SPLITTER.split(text), LISTS[text]
class Scaled:
    def __mul__(self, n): return LIMITS.most * n
QUEUE = collections.deque()
def queued(): return len(QUEUE)
import array, numpy
Span = collections.namedtuple("Span", "start parts")
class Rows(list): pass
class Tally:
    def __init__(self, held): self._held, self._count = held, 0
    def add(self): self._count += 1
    def __int__(self): return self._count
class Slotted:
    __slots__ = "_count", "_unset"
    def add(self): self._count += 1
    def __int__(self): return self._count
HELD_KINDS = collections.deque([[1]], 3), numpy.eye(3).T, numpy.arange(9)[::2], numpy.float32(1), bytearray(2)
HELD_KINDS += array.array("d", [1]), Span(1, []), Rows([2]), numpy.zeros(2, "M8[s]")
TALLIES, SLOTTED, DEPTHS, GROWING = [*map(Tally, HELD_KINDS)], Slotted(), numpy.zeros(9000), Tally(numpy.zeros(1))
SLOTTED._count = 0
del HELD_KINDS
def add_to_all(): return [it.add() for it in (*TALLIES, SLOTTED)]
def tallied(): return [*map(int, TALLIES)], int(SLOTTED), len(QUEUE), DEPTHS.sum(), Scaled() * 2
def grow(): GROWING._held.resize(len(GROWING._held) + 1)
import abc, types, weakref
Fit = collections.namedtuple("Fit", "weights")
FIT, SPACE = Fit(numpy.ones(2)), types.SimpleNamespace(depths=numpy.zeros(9000))
fitted = numpy.vectorize(lambda n: n * FIT.weights.sum() + SPACE.depths.sum() + DEPTHS.sum())
def fit(n): return fitted(n).tolist()
CODONS, SCORES = collections.defaultdict(lambda: "X"), collections.defaultdict(lambda: collections.defaultdict(float))
MASKED = {"depths": numpy.ma.array([1, 2], mask=[0, 1])}
def translate(codon): return CODONS[codon], SCORES[codon]["A"], MASKED["depths"].filled().tolist()
class Methods:
    by_group = {}
    def __init__(self): self._listed = []
class Interface(abc.ABC): pass
DECORATED, METHODS, RECORDS, WEAK, BUILT = {}, Methods(), {}, weakref.WeakValueDictionary(), {}
def register(kind):
    DECORATED[kind.__name__], RECORDS[kind.__name__] = kind, {"kind": kind, "lock": object()}
    METHODS._listed.append((1, kind)), Methods.by_group.setdefault("all", []).append(kind)
    return Interface.register(kind)
def decorated(): return {name: it().run() for name, it in DECORATED.items()}, METHODS._listed, Methods.by_group
def are_records_whole(): return all(len(it) == 2 for it in RECORDS.values())
from datetime import datetime, timedelta, timezone
from decimal import Decimal
STEP, NOON, ONES = [Decimal("0.1")], [datetime(2020, 1, 1, 12, tzinfo=timezone.utc)], {1}
@functools.singledispatch
def show(it): return "plain"
class Weak:
    def __init_subclass__(cls, name=None): WEAK[name] = cls
class Built:
    def __init_subclass__(cls): BUILT[cls.__name__] = cls()
"""
IMPORTS = "import abc, collections, dataclasses, enum, functools, typing, lab, tablestack\n"
# Each case defines `work`, which is called three times, or `run`.
RUN = """
def run(executor): return [executor.submit(work).result() for _ in range(3)]
"""
COMPARE = """
import concurrent.futures, multiprocessing
with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
    usual = run(pool)
with tablestack.Client() as client, client.executor() as executor:
    ours = run(executor)
assert usual == ours, (usual, ours)
"""

CASES = {
    "globals_of_a_value": """
CUTOFF = 0
class Filter:
    def keep(self, quality): return quality >= CUTOFF
def count(model, cutoff):
    global CUTOFF
    CUTOFF = cutoff
    return sum(map(model.keep, range(40)))
def run(executor):
    model = executor.submit(Filter)
    model = model if isinstance(model, tablestack.Future) else model.result()
    return [executor.submit(count, model, cutoff).result() for cutoff in (10, 20, 30)]
""",
    "registries": """
STEPS, BY_NAME = [], {}
class Meta(type):
    def __init__(cls, name, *rest, **more): BY_NAME[name] = cls
    def __setattr__(cls, name, value): raise AttributeError("frozen")
class Step(metaclass=Meta):
    def __init_subclass__(cls, *, order): STEPS.append((order, cls))
    def apply(self): return "base"
class First(Step, order=1):
    def apply(self): return "first"
class Second(First, order=2): pass
def look(): return [(n, it().apply()) for n, it in STEPS], BY_NAME["First"] is First
def work():
    seen = look()
    class Late(Step, order=3): pass
    return seen, STEPS.pop()[0], First()
def run(executor):
    *found, made = executor.submit(work).result()
    return found, type(made) is First, executor.submit(look).result(), look()
""",
    "registry_of_a_module": """
class Mine(lab.Plugin):
    name = "mine"
def work(): return lab.PLUGINS == [Mine], lab.NAMED == {"mine": Mine}, Mine().name, Mine
""",
    "kept_state": """
class Verdict(enum.Enum):
    BENIGN, HARMFUL = 1, 2
@dataclasses.dataclass(frozen=True)
class Locus:
    position: int
def work():
    lab.KEPT = lab.KEPT or {Locus(1): Verdict.HARMFUL}
    return lab.KEPT.get(Locus(1)) is Verdict.HARMFUL, lab.KEPT
def kept(): return lab.KEPT
def run(executor): return [executor.submit(it).result() for it in (work, work, kept, work)]
""",
    "enums": """
class Platform(enum.Enum):
    SHORT, LONG, ALIAS = (150, 0.001), (20000, 0.05), (150, 0.001)
    def __init__(self, length, rate): self.length, self.rate = length, rate
class Numbered(enum.Enum):
    def __new__(cls, *words):
        member = object.__new__(cls)
        member._value_ = len(cls.__members__) + 1
        cls._value2member_map_[words[0]] = member
        return member
    def __init__(self, short, long): self.long = long
class Base(Numbered):
    A, C = ("a", "adenine"), ("c", "cytosine")
class Code(bytes, enum.Enum):
    def __new__(cls, value):
        member = bytes.__new__(cls, [value])
        member._value_ = value
        return member
    X = 3
class Mode(enum.IntFlag):
    READ, WRITE, BOTH = 1, 2, 3
class Word(str, enum.Enum):
    N, V = "n", "v"
class Odd(enum.Enum):
    LIST, THING = [1], object()
def work():
    members = Platform.LONG.rate, list(Platform.__members__), Platform["ALIAS"], Base("c").long, Base(1)
    flags = Mode["BOTH"], Mode.READ | Mode.WRITE, ~Mode.READ, Mode(8), list(Mode)
    return members, flags, Code.X[:], Code(3), Word("n").upper(), list(Word), Odd([1]), Odd(Odd.THING.value).name
""",
    "slots": """
@dataclasses.dataclass(slots=True, frozen=True)
class Hit:
    position: int = 0
class Private:
    __slots__ = "__secret", "__weakref__"
    def __init__(self): self.__secret = 5
    def __eq__(self, other): return self.__secret == other.__secret
class Both(Private):
    __slots__ = "one"
Pair = collections.namedtuple("Pair", "a b")
class Row(typing.NamedTuple):
    a: int = 1
T = typing.TypeVar("T")
class Box(typing.Generic[T]):
    __slots__ = ("item", "__dict__")
def work(): return Hit(7), Both(), hasattr(Both(), "__dict__"), Pair(1, 2), Row(), vars(Box[int]()).keys() > set()
""",
    "instances_that_methods_refer_to": """
class Locus:
    def is_masked(self): return self in MASKED, Locus.NAMES.get(self)
    def __init__(self, position): self.position = position
    def __hash__(self): return hash(self.key)
    def __eq__(self, other): return self.key == other.key
    @property
    def key(self): return self.position * SCALE[0]
SCALE = [2]
MASKED, Locus.NAMES = frozenset({Locus(1)}), {Locus(1): "one"}
class Point(typing.NamedTuple):
    x: int
    def is_origin(self): return self == ORIGIN
ORIGIN = Point(0)
class Packed:
    def usual(self): return USUAL.size
    def __getstate__(self): return {"size": -self.size}
    def __setstate__(self, state): self.size = -state["size"]
USUAL = Packed()
USUAL.size = 3
def work(): return Locus(1).is_masked(), Point(0).is_origin(), Packed().usual()
""",
    "attributes": """
class Left: size = 1
class Right: size = 2
class Bed(Left, Right, abc.ABC):
    start, size, end = int, 2, int
    def __hash__(self): return self.end()
    chromosome = str
    class Inner: pass
Bed.register(dict)
def work():
    names = [name for name in vars(Bed) if name[0] != "_"]
    return names, Bed.size, Bed.Inner.__qualname__, isinstance({}, Bed)
""",
    "imported_objects": """
from lab import ABSENT, CONFIG, HELD, MISSING, SETTINGS, TABLE
ALL = [SETTINGS]
@dataclasses.dataclass
class Sample:
    name: str
def work(cutoff):
    ALL[0]["cutoff"] = CONFIG.cutoff = cutoff
    lab.load(), lab.set_held(cutoff)
    is_missing = dataclasses.fields(Sample)[0].default is dataclasses.MISSING
    found = lab.look_up() == (MISSING, ABSENT), lab.cutoffs(), SETTINGS["cutoff"], TABLE["gene"]
    return found, is_missing, bool(HELD), lab.held()
def run(executor): return [*executor.map(work, [1, 2]), executor.submit(work, 3).result()]
""",
    "imported_object_beside_a_future": """
from lab import TABLE
def work(_): return lab.load(), TABLE
def run(executor):
    given = executor.submit(int)
    return [executor.submit(work, given if isinstance(given, tablestack.Future) else 0).result() for _ in range(3)]
""",
    "imported_object_that_an_earlier_task_has_filled": """
from lab import TABLE
def work(): return lab.load(), TABLE
def run(executor): return [executor.submit(it).result() for it in (lab.load, work, work)]
""",
    "imported_objects_that_the_program_has_changed": """
from lab import CONFIG, SETTINGS
SETTINGS["cutoff"] = CONFIG.cutoff = 7
def work(): return SETTINGS["cutoff"], CONFIG.cutoff
""",
    "parts_of_imported_objects": """
from lab import NESTED, NODES, OUTER
QC, FIRST = NESTED["qc"], NODES[0]
def work():
    QC["n"] += 1
    return NESTED["qc"]["n"], lab.NESTED, FIRST is NODES[0], len(OUTER), lab.INNER is lab.OUTER["inner"]
""",
    "imported_objects_beside_large_ones": """
from lab import CONFIG, SETTINGS
LARGE, MANY = bytes(200_000), list(range(30_000))
def tune(n): CONFIG.cutoff = n
def work(n, tune, large):
    SETTINGS["cutoff"] = n, tune(n)
    return lab.cutoffs(), len(MANY), len(LARGE), len(large)
def run(executor):
    return [*executor.map(work, [1, 2], [tune] * 2, [bytes(70_000), []]), executor.submit(work, 3, tune, LARGE).result()]
""",
    "imported_object_as_an_argument": """
from lab import CONFIG, NESTED, SETTINGS
def work(settings, config, inner):
    seen = settings["cutoff"], config.cutoff, inner["n"], len(SETTINGS), bool(CONFIG), len(NESTED)
    settings["cutoff"] = config.cutoff = inner["n"] = 5
    return seen
def run(executor):
    given = SETTINGS, CONFIG, NESTED["qc"]
    calls = [(work, *given), (functools.partial(work, *given),)] * 2
    return [executor.submit(*call).result() for call in calls], [*executor.map(work, *zip(given, given))]
""",
    "imported_name_that_the_module_binds_anew": """
from lab import SAMPLES
def work(): return lab.leave_out("a"), SAMPLES, lab.SAMPLES
""",
    "imported_object_that_the_module_comes_to_hold": """
from lab import SETTINGS
def work(n):
    SETTINGS["cutoff"] = n
    return lab.lasting()[0]["cutoff"]
def run(executor): return [executor.submit(work, n).result() for n in (1, 2, 3)]
""",
    "imported_objects_of_any_size_and_shape": """
from lab import COUNTS, HELD, INNER, LARGE, NODES, OUTER
def work():
    LARGE[7].append(1), INNER.append(2), COUNTS.update("aa")
    HELD["n"] += 1
    NODES[1].cutoff += 1
    return lab.LARGE[7], lab.OUTER, OUTER, lab.COUNTS, lab.held(), lab.NODES
""",
    "imported_object_without_attributes": """
from lab import ABSENT
def spoil(given):
    seen, given.mark = hasattr(given, "mark"), ABSENT is not None
    return seen
def tell(n):
    ABSENT.n = n
    return lab.look_up()[1].n
def run(executor): return [executor.submit(*call).result() for call in [(spoil, ABSENT), (tell, 1), (spoil, ABSENT), (tell, 2)]]
""",
    "combined_flags_that_a_module_holds": """
class Right(enum.Flag): READ, WRITE = 1, 2
def work():
    lab.TABLE[Right.READ | Right.WRITE] = 1
    return len(lab.TABLE)
""",
    "attributes_that_a_base_has_too": """
class Tool: _threshold = 30
class Aligner(Tool): pass
class Lenient: _threshold = 10
class Mine(Aligner, Lenient): _threshold = 10
class Strand(str, enum.Enum):
    PLUS = "+"
    __str__ = str.__str__
def work(): return Mine._threshold, str(Strand.PLUS)
""",
    "hook_of_a_module_that_reads_data": """
class Fastq(lab.Reader):
    suffixes, steps = ("fq", "fastq"), ["open"]
def work(): return Fastq.steps, lab.READERS
""",
    "hook_of_a_module_that_reads_keywords_and_methods": """
class Mapper(lab.Tool, abstract=True): pass
class Bwa(Mapper, name="bwa", group="dna"):
    def run(self): return "bwa"
class Star(Mapper, name="star", group="rna"): pass
class Quiet(lab.Tool, name="quiet"):
    def __init_subclass__(cls): pass
class Unlisted(Quiet): pass
lab.COUNTED[Bwa] += 1
def work():
    used = Unlisted, Star, Bwa
    return [*lab.TOOLS.items()], lab.STAGES, lab.BY_GROUP, {name: it(None) for name, it in lab.RUNS.items()}, used
""",
    "registries_that_no_hook_feeds": """
class Row:
    depth = lab.Field()
class Code(lab.Coded): PASS, FAIL = 1, 2
class Reads(metaclass=lab.Filing): table = "reads"
def work(): return lab.FIELDS[Row]["depth"] is Row.depth, Code.PASS, lab.CODES, Reads, lab.TABLES
""",
    "registries_of_which_a_task_uses_only_the_right_ones": """
class Best(lab.Ranked, rank=9, key="best"): "It is the best."
class Step(metaclass=lab.Checking):
    name = "count"
    def run(self): return 1
def work(): return lab.RANKED, lab.HELP[Best], Step().run()
""",
    "imported_objects_that_reading_fills": """
from lab import LISTS, SPLITTER
LISTS["a"].append(1)
def work(): return SPLITTER.split("a b"), lab.split("c d"), LISTS["a"]
""",
    "imported_objects_with_private_state": """
from lab import CODONS, DEPTHS, LIMITS, QUEUE, SLOTTED, TALLIES
def work():
    CODONS["ATG"] = "M"
    assert lab.translate("ATG")[0] == "M"
    [it.add() for it in (*TALLIES, SLOTTED)], QUEUE.append(1)
    DEPTHS[0] += 1
    LIMITS.most += 1
    return lab.tallied(), lab.add_to_all(), [*map(int, TALLIES)]
def run(executor): return [executor.submit(it).result() for it in (lab.add_to_all, work, work, work)]
""",
    "imported_arrays_that_the_program_has_changed": """
from lab import DEPTHS, TALLIES
DEPTHS[-1], TALLIES[1]._held[0, 1] = 7, 8
def work(): return DEPTHS[-1], TALLIES[1]._held[0, 1], lab.tallied()[0]
""",
    "array_that_a_module_resizes": """
from lab import GROWING
def work(): return lab.grow(), len(GROWING._held)
""",
    "imported_arrays_that_a_task_changes_and_puts_back": """
from lab import DEPTHS, FIT, SPACE
def work(n):
    FIT.weights[0] = SPACE.depths[0] = DEPTHS[0] = n
    try: return getattr(lab, "fit")(2)
    finally: FIT.weights[0], SPACE.depths[0], DEPTHS[0] = 1, 0, 0
def run(executor): return [*executor.map(work, [2, 3, 4])]
""",
    "imported_array_that_the_program_changes_between_calls": """
from lab import DEPTHS
def work(): return DEPTHS[-1]
def run(executor):
    if isinstance(executor, tablestack.Job):
        for DEPTHS[-1] in 0, 5, 0: assert executor.submit(work).result() == DEPTHS[-1]
""",
    "imported_defaults_that_reading_fills": """
from lab import CODONS, MASKED, SCORES
lab.translate("NNN")
def work(): return lab.translate("ANN"), CODONS["TNN"], SCORES["TNN"]["C"], len(MASKED)
""",
    "registries_that_a_decorator_feeds": """
@lab.register
class First:
    def run(self): return 1
@lab.register
class Second(lab.Weak, name="second"):
    def run(self): return 2
@lab.show.register
def _(it: First): return "first", it.run()
def work():
    used = Second, First, lab.show(First())
    return lab.decorated(), isinstance(First(), lab.Interface), lab.are_records_whole(), [*lab.WEAK], used
""",
    "imported_object_whose_module_comes_late": """
from lab import SETTINGS
def work():
    SETTINGS["cutoff"] += 1
    import lab
    return lab.cutoffs()
""",
    "imported_object_whose_module_comes_by_a_computed_name": """
from lab import SETTINGS
def work():
    SETTINGS["cutoff"] += 1
    return __import__("l" + "ab").cutoffs()
""",
    "imported_objects_that_are_changed_to_equal_ones": """
from lab import LISTS, NOON, ONES, STEP
STEP[0], LISTS.default_factory = STEP[0] * lab.Decimal("1.00"), None
NOON[0] = NOON[0].astimezone(lab.timezone(lab.timedelta(hours=2)))
ONES.clear(), ONES.add(1.0)
def work(): return repr((STEP, NOON[0].hour, ONES, LISTS.default_factory)), lab.build
""",
    "tags_of_yaml": """
import yaml
class Run(yaml.YAMLObject): yaml_tag, yaml_loader = "!run", yaml.SafeLoader
def work(): return type(yaml.safe_load("!run {}")) is Run, Run in yaml.Dumper.yaml_representers
""",
    "changed_imported_object_that_one_side_uses": """
from lab import SETTINGS, TABLE
SETTINGS["cutoff"] = 7
lab.load()
def work():
    SETTINGS["cutoff"], _ = 8, lab.load()
    return SETTINGS, TABLE
""",
    "metaclasses_of_enums": """
class Lenient(lab.Known):
    def __getitem__(cls, name): return super().__getitem__(name.upper())
class Base(enum.Enum, metaclass=Lenient): pass
class Kind(Base): SNP, UNKNOWN = 1, 2
class Strand(enum.Enum, metaclass=lab.Known): PLUS, UNKNOWN = "+", "."
def work(): return [*Strand], [*Kind], Kind["snp"], type(Base).__name__
""",
    "metaclass_that_feeds_a_modules": """
class Named(lab.Tabled):
    def __new__(meta, name, bases, body): return super().__new__(meta, name, bases, body, table=name.lower())
class Sample(metaclass=Named): pass
def work(): return Sample.table
""",
    "decorators": """
@lab.on("hg19", True)
def wrapped(): return lab.build
@lab.on("t2t", False)
def bare(): return lab.build
def work(): return wrapped(), bare()
""",
}


@pytest.fixture
def python(lone, tmp_path):
    (tmp_path / "lab.py").write_text(HELPERS)

    def run(source, *arguments, is_file=True):
        (tmp_path / "script.py").write_text(source := IMPORTS + source)
        command = [sys.executable, *(["script.py"] if is_file else ["-c", source]), *arguments]
        env = os.environ | {"TABLESTACK_CLUSTER": str(lone.access_file)}
        ended = subprocess.run(command, cwd=tmp_path, env=env, capture_output=True, text=True)
        assert ended.returncode == 0, ended.stderr[-3000:]
        return ended.stdout

    return run


@pytest.mark.parametrize("is_file", [True, False])
@pytest.mark.parametrize("case", CASES)
def test_a_script_gives_what_a_process_pool_gives(python, case, is_file):
    python(RUN + CASES[case] + COMPARE, is_file=is_file)


REFUSED = {
    "from lab import HELD\nHELD['m'] = 1\ndef work(): HELD['n'] = 2; return lab.held()": "changed lab.HELD",
    "from lab import HELD\nHELD['m'] = 1\ndef work(): lab.set_held(2); return HELD": "changed lab.HELD",
    "from lab import CONFIG, cutoffs\ndef work(it=CONFIG): CONFIG.cutoff = 2; return cutoffs()": "changed lab.CONFIG",
    "from lab import QUEUE\nQUEUE.append(0)\ndef work(): QUEUE.append(1); return lab.queued()": "changed lab.QUEUE",
    "from lab import LIMITS\nLIMITS.most = 3\ndef work(): LIMITS.most = 2; return lab.Scaled() * 2": "changed lab.LIMITS",
    "from lab import CODONS\nCODONS['A']\ndef work(): CODONS['T'] = 'Y'; return lab.translate('T')": "changed lab.CODONS",
    "class Mine(lab.Built):\n def __init__(self): self.a = 1\ndef work(): return Mine, lab.BUILT": "lab.BUILT would get other",
    "class Mine(lab.Worded, word='mine'): pass\ndef work(): return Mine, lab.WORDS": "lab.WORDS would get other",
}


@pytest.mark.parametrize("case", REFUSED)
def test_a_task_fails_rather_than_give_what_a_pool_does_not(python, case):
    run = "with tablestack.Client() as client, client.executor() as job: print(job.submit(work).exception())"
    assert REFUSED[case] in python(f"{case}\n{run}")


def test_a_module_is_imported_only_if_the_call_may_use_it(python, tmp_path):
    (tmp_path / "settings.py").write_text("USUAL, KINDS = {'a': 1, 'b': 1}, []")
    (tmp_path / "late.py").write_text(
        "def usual():\n import settings\n return settings.USUAL, len(settings.KINDS)"
    )
    python(
        "import sys, late\n"
        "from settings import KINDS, USUAL\n"
        "class Mine: pass\n"
        "KINDS.append(Mine)\n"
        "def work(more, look=lab.cutoffs):\n"
        "    USUAL.update(more)\n"
        "    return Mine and USUAL['a'] * USUAL['b'], 'settings' in sys.modules, look()\n"
        "with tablestack.Client() as client, client.executor() as executor:\n"
        "    found = [it[:2] for it in executor.map(work, [{'a': 5}, {'b': 7}, {}])]\n"
        "    assert found == [(5, False), (7, False), (1, False)], found\n"
        "    assert executor.submit(work, {'a': 2}, late.usual).result()[2] == ({'a': 2, 'b': 1}, 1)\n"
    )


def test_a_batch_of_joblibs_fails_like_its_function(python):
    python(
        "import joblib, pytest, tablestack.joblib\n"
        "from lab import HELD\n"
        "HELD['m'] = 1\n"
        "def work(n): HELD['n'] = n; return lab.held()\n"
        "with joblib.parallel_config('tablestack'), pytest.raises(tablestack.Error, match='changed lab.HELD'):\n"
        "    joblib.Parallel(2)(map(joblib.delayed(work), [1, 2]))\n"
    )


def test_a_decorators_registry_has_the_latest_definition_also_in_a_spawned_task(python):
    python(
        "def child(kind): return lab.DECORATED['Step']().run()\n"
        "def parent(kind): return child(kind), tablestack.current_task().spawn(child, kind)\n"
        "with tablestack.Client() as client, client.executor() as executor:\n"
        "    for n in 1, 2:\n"
        "        kind = lab.register(type('Step', (), {'run': lambda _, n=n: n}))\n"
        "        seen, spawned = executor.submit(parent, kind).result()\n"
        "        assert (seen, executor.future(spawned).result()) == (n, n)\n"
    )


CHOICES = """
import collections
class Usual: k = 1
class Plain: k = 2
class Counts(collections.defaultdict): pass
CHOSEN, STEPS, GROUPS, KINDS, COUNTS = {"model": Usual}, [Usual, Plain], {}, {Usual}, Counts(int)
def look(chosen=CHOSEN, steps=STEPS, groups=GROUPS, kinds=KINDS):
    return chosen["model"].k, [it.k for it in steps], repr(groups), sorted(it.k for it in kinds)
def always(n): return lambda: n
SEEN, FILLED = {"n": 1}, collections.defaultdict(always(1))
class Model:
    def seen(self): return SEEN["n"]
"""


def test_a_scripts_class_is_in_a_modules_table_only_while_the_program_has_it_there(python, tmp_path):
    (tmp_path / "choices.py").write_text(CHOICES)
    python(
        "from choices import CHOSEN, GROUPS, KINDS, STEPS, Plain, Usual, look\n"
        "class Mine: k = 7\n"
        "class Other: k = 8\n"
        "def work(*_):\n"
        "    return look(), look(CHOSEN, STEPS, GROUPS, KINDS)\n"
        "with tablestack.Client() as client, client.executor() as executor:\n"
        "    for calls, kind in enumerate([Usual, Mine, Usual, Other, Mine, Usual], 1):\n"
        "        CHOSEN['model'], STEPS[:] = kind, [Usual, Plain] if kind is Usual else [Plain, kind, Usual]\n"
        "        KINDS.intersection_update([Usual]), KINDS.add(kind), GROUPS.clear()\n"
        "        if kind is not Usual: GROUPS['all'] = [kind]\n"
        "        found = executor.submit(work, *([Mine, Other] if calls > 4 else [])).result()\n"
        "        assert found == (look(), look()), (calls, found)\n"
    )


def test_a_tasks_own_change_to_a_table_outlasts_the_calls_entry(python, tmp_path):
    (tmp_path / "choices.py").write_text(CHOICES)
    python(
        "import choices\n"
        "class Mine: k = 7\n"
        "choices.STEPS.append(Mine)\n"
        "def work(kind): choices.STEPS.append(choices.Usual); return choices.look()[1]\n"
        "with tablestack.Client() as client, client.executor() as executor:\n"
        "    found = [executor.submit(work, it).result() for it in (Mine, None)]\n"
        "    assert found == [[1, 2, 7, 1], [1, 2, 1, 1]], found\n"
    )


def test_a_result_does_not_bring_the_entries_of_its_call(python, tmp_path):
    (tmp_path / "choices.py").write_text(CHOICES)
    python(
        "from choices import CHOSEN, STEPS, Usual, look\n"
        "class Mine: k = 7\n"
        "def work(model): return model.k, look(), look(CHOSEN, STEPS)\n"
        "with tablestack.Client() as client, client.executor() as executor:\n"
        "    CHOSEN['model'], _ = Mine, STEPS.append(Mine)\n"
        "    model = executor.submit(lambda: look and CHOSEN['model']())\n"
        "    CHOSEN['model'], _ = Usual, STEPS.pop()\n"
        "    assert executor.submit(work, model).result() == work(Mine())\n"
    )


def test_an_imported_defaultdict_has_the_programs_factory(python, tmp_path):
    (tmp_path / "choices.py").write_text(CHOICES)
    python(
        "from choices import COUNTS, FILLED, always\n"
        "COUNTS.default_factory, FILLED.default_factory = list, always(2)\n"
        "with tablestack.Client() as client, client.executor() as executor:\n"
        "    assert executor.submit(lambda: always and (COUNTS[0], FILLED[0])).result() == ([], 2)\n"
    )


def test_a_module_that_unpickling_imports_has_the_tasks_change(python, tmp_path):
    (tmp_path / "choices.py").write_text(CHOICES)
    python(
        "import pickle\n"
        "from choices import SEEN, Model\n"
        "MODEL = pickle.dumps(Model())\n"
        "def work(n): SEEN['n'] = n; return pickle.loads(MODEL).seen()\n"
        "with tablestack.Client() as client, client.executor() as executor:\n"
        "    assert [*executor.map(work, [2, 3])] == [2, 3]\n"
    )


INSTALLED = """
READERS = {}
def note(suffix, kind): READERS[suffix] = kind
class Reader:
    def __init_subclass__(cls, suffix="txt"): note(suffix, cls)
class Text(Reader): pass
"""


def test_an_installed_hook_that_names_a_keyword_files_a_class_as_in_the_program(python, tmp_path):
    (installed := tmp_path / "site-packages").mkdir()
    (installed / "formats.py").write_text(INSTALLED)
    python(
        f"def install(): __import__('sys').path.append({str(installed)!r}); import formats\n"
        "install(); import formats\n"
        "class Fastq(formats.Reader, suffix='fq'): pass\n"
        "class First:\n"
        "    def __reduce__(self): return install, ()\n"
        "def look(_, kind): return __import__('formats').READERS\n"
        "with tablestack.Client() as client, client.executor() as executor:\n"
        "    assert executor.submit(look, First(), Fastq).result() == formats.READERS\n"
    )


def test_a_spawned_function_has_the_imported_object_that_its_parent_has_changed(python):
    python(
        "from lab import COUNTS\n"
        "def count(n):\n"
        "    lab.COUNTS['n'] += 1\n"
        "    return COUNTS['n'], n and tablestack.current_task().spawn(count, n - 1)\n"
        "with tablestack.Client() as client, client.executor() as executor:\n"
        "    seen, child = executor.submit(count, 1).result()\n"
        "    assert (seen, executor.future(child).result()[0]) == (1, 2)\n"
    )


RESUMED = """
import sys
class Verdict(enum.Enum):
    PASS, FAIL = 1, 2
def judge(sample): return Verdict.FAIL
def failures(verdicts): return sum(it is Verdict.FAIL for it in verdicts)
with tablestack.Client() as client:
    job = client.executor(sys.argv[1], resume=True)
    futures = [job.options(id=f"judge/{n}").submit(judge, n) for n in range(int(sys.argv[2]))]
    here = failures(it.result() for it in futures)
    there = job.submit(failures, futures), job.submit(list.count, futures, Verdict.FAIL)
    print(here, *(it.result() for it in there), flush=True)
    __import__("os")._exit(0)
"""


def test_an_earlier_runs_results_are_of_the_scripts_classes(python, name):
    assert [python(RESUMED, name, count) for count in "25"] == ["2 2 2\n", "5 5 5\n"]


def test_a_class_that_is_defined_twice_is_two_classes(python):
    python(
        "with tablestack.Client() as client, client.executor() as executor:\n"
        "    kinds, made = [], []\n"
        "    for size in 1, 2:\n"
        "        Box = type('Box', (), {'size': size})\n"
        "        kinds.append(Box), made.append(executor.submit(Box))\n"
        "    assert [type(it.result()) for it in made] == kinds\n"
        "    assert executor.submit(lambda all: [it.size for it in all], made).result() == [1, 2]\n"
    )


def test_a_copy_of_a_scripts_globals_stays_apart_in_a_value(python):
    python(
        "n = 1\n"
        "class Box: pass\n"
        "def make():\n"
        "    exec('def get(): return n', space := dict(globals(), n=2))\n"
        "    return Box(), space['get']\n"
        "with tablestack.Client() as client, client.executor() as executor:\n"
        "    assert executor.submit(lambda it: (n, it[1]()), executor.submit(make)).result() == (1, 2)\n"
    )


def test_a_class_that_a_module_keeps_has_nothing_of_an_earlier_task(lone):
    scope = notebook(
        "import abc, enum, sys\n"
        "class Settings(abc.ABC): scale = 1\n"
        "class Kind(enum.Enum): A = 1\n"
        "def note():\n"
        "    sys.kept = getattr(sys, 'kept', (Settings, Kind))\n"
        "    seen = hasattr(Settings, 'mark'), hasattr(Kind.A, 'mark'), isinstance(1, Settings)\n"
        "    Settings.mark = Kind.A.mark = Settings.register(int)\n"
        "    return sys.kept == (Settings, Kind), any(seen), Settings.scale\n"
    )
    with lone.executor() as executor:
        for scope["Settings"].scale in range(3):
            assert executor.submit(scope["note"]).result() == (True, False, scope["Settings"].scale)


@pytest.mark.parametrize("case", ["enums", "slots", "instances_that_methods_refer_to"])
def test_a_value_needs_only_cloudpickle_as_in_the_last_release(case):
    source = CASES[case].split("class Numbered")[0]
    classes = [it for it in notebook(IMPORTS.replace("lab, ", "") + source).values() if isinstance(it, type)]
    load = "import pickle, sys; sys.modules['tablestack'] = None; print(len(pickle.load(sys.stdin.buffer)))"
    loaded = subprocess.check_output([sys.executable, "-c", load], input=pickling.dump_in_one_pickle(classes))
    assert int(loaded) == len(classes) > 0


@pytest.mark.parametrize(
    "view",
    [
        lambda it: sliding_window_view(it, 2, writeable=True)[2],
        lambda it: as_strided(it[2:], (2,), it.strides),
        lambda it: numpy.asarray(memoryview(it))[2:4],
        lambda it: numpy.frombuffer(it, "i8", 2, 16),
    ],
)
def test_any_view_of_a_memmap_writes_to_its_file(tmp_path, view):
    whole = numpy.memmap(tmp_path / "out", "i8", "w+", shape=(5,))
    open_view, arguments = pickle.loads(pickle.dumps(memory_maps.by_name(view(whole))))
    open_view(*arguments)[:] = 7
    assert whole.tolist() == [0, 0, 7, 7, 0]
