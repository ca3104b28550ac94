# A `map` under a progress bar repeated an argument

**Who found it.** A model that tested the Python package, and had not written it.

**How it showed.** A generator changed and yielded a part of the method's own object. Inside a wrapper with a length, as tqdm is, the calls got [0, 0, 0] for [1, 2, 3].

**Cause.** `map` pickled its function only once if every iterable had a length.

**Fix.** It does so only for the containers of Python, NumPy and pandas.

**Test.** `test_like_a_pool.py`: `a_map_under_a_progress_bar_sends_each_argument_as_it_is`.
