# What Python's users expect

**Problem.** A function from a `helpers.py` failed on any worker without that file. pandas found no cluster inside a function. `submit(f, table, n)` stored the table once for each `n`. Short Snakemake rules took six to nine times their local time.

## Modules

| option | verdict |
| --- | --- |
| send `sys.path` | it needs a shared disk |
| cloudpickle's `register_pickle_by_value` | a module's lock cannot be pickled, an import inside a function is missed, and a module's cache would not last between tasks |
| **send the sources, and import from those** | chosen |

The first version sent one constant. A fault test caught that: a constant over 64 KiB is uploaded before `submit` returns, so `submit` raised in an outage. The sources now go in small parts.

No `initializer` is offered. Its usual work is to set a global of `__main__`, and each pickled function has its own copy of those. The function would silently see the submitter's value.

## Shared arguments

To pickle each argument apart would turn `f(a, [a])` into two objects. To remember an argument by its `id` would miss a change to it.
So one pickler takes the arguments in turn, and its output is cut at each argument and around each large buffer. Equal pieces are one constant.
Twenty calls with 1 MiB of bytes or of an array store under 1.1 MiB. A dictionary may be stored twice, since its bytes depend on what came before it, and only the second call knows to put it first.
Each call still pickles and hashes all its arguments.

## Files inside a function

Credentials for interpreters would let a stale attempt write. Taking `reads` from the arguments cannot tell inputs from outputs.
So the worker looks up and reads for the function, and writes are the task's effects, as `current_task().write` makes them.

## CPython's `test_concurrent_futures`

Python 3.11.2 has 57 tests of a spawning pool, apart from those of `initializer`. The pool passes 55 and skips 2.
The executor passes 37. Ten of those pass only because the suite is told to accept our exceptions for `BrokenProcessPool`. `python/tests/cpython_suite.py` names 19 that are left out, with reasons, and one is for Windows.
Two of the 19 are real differences: `submit` raises a pickling error itself, and `shutdown(cancel_futures=True)` just after `submit` cancelled all 50 calls, where the test wants some to have begun.

## Snakemake

A plain `shell` rule now runs without a Snakemake of its own, and the plugin asks sooner after it has submitted. The two changes were not timed apart.
With `bench/tools`, 201 rules took 9.3, 14.2 and 11.0 s, against 5.0, 4.5 and 4.5 s locally, at a load of about 60 on 32 cores. So the aim of twice the local time was met in one run of three.
Each round still starts a `tablestack` process to submit, and one for each query.

The first version never took the new path, since every rule has a `cache` object, and all old tests passed. A test now looks at the command's parent process.
