# A call is one pickle

**Problem.** A function and its arguments were separate pickles, so that the function could be stored once. Five fixes in a row then tried to give the two the same objects again, by sorting a callback's globals into those of the function and those of the arguments. Each left a case, such as [a callback that missed its argument's changes](bugs/callback-misses-a-part-of-a-global.md), or added [a cost](bugs/large-global-slows-each-submit.md).

**Choice.** One pickler writes the function and then the arguments, and one unpickler reads both. That loads as one pickle of the call does, as in joblib's pool. The function's bytes come first and do not depend on the arguments, so they are still stored once.
So an argument that is also a global of the function is now that global, as in a local call. `ProcessPoolExecutor` gives a copy.

| option | verdict |
| --- | --- |
| One `dumps` of the whole call | It would store the function with each call. Not built |
| Large buffers out of band, by `buffer_callback` | It covers arrays, but not `bytes` or strings. pickle already writes each of those by itself, so the bytes are cut there instead |
| Pickle the function anew for each call of a `map`, unless the arguments are numbers or strings | Built first. A `map` over tuples cost 146 µs a call to submit, against 26 before. With a global dict of 300,000 entries, 150 calls took 22 s, against 5.5 |
| **A `map` pickles the arguments by themselves, and refers to the function's code by its place in the memo** | Chosen. If the two memos have any changeable object in common, the call is pickled as one after all, and so are the later ones. No object is sorted or searched. The 150 calls take 0.8 s |

**What it costs.** CPU of the submitting thread, in µs a call, over 3,000 calls of a script's small function. The two builds ran in turn, at a load of 70, so only large differences count.

| calls | before | now |
| --- | --- | --- |
| `map` over numbers | 8, 9 | 8, 7 |
| `map` over tuples | 18, 17 | 21, 26 |
| `map` over dicts | 22, 25 | 22, 21 |
| `map` over objects of a dataclass that the function does not name | 397, 449 | 381, 492 |
| `submit` with a number | 130, 119 | 111, 131 |
| `submit` with a list | 192, 195 | 117, 141 |

The CPU of the whole cluster and the program, with the same stores and worker for both packages, did not change beyond the noise. In µs a call, three runs each:

| calls | before | now |
| --- | --- | --- |
| `map` over numbers | 747, 730, 837 | 848, 785, 821 |
| `map` over tuples | 710, 820, 850 | 852, 767, 820 |
| `map` over objects | 2,985; 2,795; 2,715 | 2,995; 2,990; 2,600 |
| `submit` with a number | 1,042; 1,184; 1,118 | 904, 980, 950 |

**Given up.** A large dict or list that many calls take as an argument was stored about twice, and is now stored with each call. A future holds it once.

**Kept.** The result of another task is a pickle of its own, and its functions still get the globals of the call's function. A default that is a sentinel among those globals now follows them. `old_calls.py` reads the rows of formats 11 to 13, and a test runs rows that format 13's package has made.

**Decorators.** cloudpickle sends a script's `lru_cache` by name, and fails on `singledispatch` and `cached_property`. `decorators.py` makes each anew. `__subclasses__()` still lacks the classes that a call does not refer to, as in joblib's pool. To send all subclasses would fail calls that work today, if one of those cannot be pickled.

**Modules.** What a program assigns in its own module does not travel, and a module keeps its globals between an interpreter's tasks. A test shows that a pool which spawns does both.
