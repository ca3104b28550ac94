# A function and its arguments had separate globals and objects

**Who found it.** A model that tested the Python client and had not written it.

**How it showed.** A method of an argument did not see a global that the function had set: [40, 40, 40], where a pool gives [30, 20, 10]. `map(tree.count_children, tree.nodes)` gave only zeros, since each node arrived apart from its tree.

**Cause.** The function and the arguments were two pickles, each with its own copy of what both refer to.

**Fix.** The arguments' pickler starts from a copy of the function's memo, and one unpickler loads both. So they are one pickle, whose first part is still stored once.
Sending a method's object as an argument would have mended only methods. A function that holds a `TaskId` is still pickled apart, since the same id among the arguments stands for a value.
The classes in other tasks' values join the call's globals by their module's name.

**Test.** `python/tests/test_like_a_pool.py`: `a_function_and_its_arguments_share_their_globals`, `a_function_and_its_arguments_share_their_objects`. `compare_calls.py` generates such calls, and compares them with a process pool.

**Cost.** A `map` of a method or a `partial` over a generator of objects pickles the function for each call, since the generator may change what they share. The submitter's CPU time for `map(len, [[1]] * 20000)` was 45 to 48 µs a call, and is 48 to 54 (debug builds, three runs each, at a load of 150). Workers need this release of the package.

**What the fix broke.** A model that tested it, and had not written it, found this. An argument that was also a global became that global, and in `map` kept its first state. The memo now shares only code, the modules' globals themselves, and what a pool would copy. Functions that `exec` had made got each other's globals in a value; now only a module's own code joins the call's. Tests: `an_argument_is_a_copy_even_if_it_is_a_global`, `functions_that_exec_has_made_keep_their_globals_in_a_value`.

The whole memo was also copied for each call with more than plain arguments: the tester measured 4.2 s against 0.2's 0.09 s to submit 300 calls with a global of 200,000 entries. The arguments now start from a memo of only the shared objects,
which a short third pickle lists. That took the CPU time of such a `map` from 1.67, 1.70 and 1.66 s to 0.10, 0.09 and 0.10 s, in alternating runs. Test: `the_calls_of_a_map_do_not_pay_for_a_large_global`.
