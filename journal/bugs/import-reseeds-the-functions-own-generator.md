# An import reseeded a generator that the function had made

**Who found it.** A model that tested the Python package, and had not written it.

**How it showed.** A function set `config.rng = Random(seed)`, and imported a module with `from config import rng`. It then drew other numbers than its seed gives.

**Cause.** Every generator that a new module refers to counted as made by that import.

**Fix.** One that an earlier module has too, and did not get by its own import, is left alone.

**Test.** `test_like_a_pool.py`: `an_import_leaves_a_generator_alone_that_the_function_has_made`.

**Cost.** A seeded generator that an import stores in an earlier module gives each interpreter the same numbers, as in a process pool.
