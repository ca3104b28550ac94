# large-global-slows-each-submit

If a function uses a global dict of 300,000 entries, `map` takes 35 ms for each call whose arguments bring one of your classes or functions that it does not name. Pass plain values.

**Who found it.** A model that tested these fixes and had not written them.

**How it showed.** It is a loss of speed, and breaks none of [the promises](../../checks/PROMISES.md). One run ended with:

    150 calls took 5.5 s of CPU to submit, against 0.4 s

**Cause.** `Contents.sequel` in `pickling.py` copies the function's whole memo for each call. [The fix that brought this](argument-replaces-the-functions-globals.md) names the cost, but not its size. The same calls took 0.2 s before.

**Fix.** [A map's arguments refer to the function's memo without copying it](../one-pickle.md). The script's two cases now take 0.8 s each, on a busy machine.

**Test.** `test_calls.py`: `a_map_pickles_its_function_once_for_a_scripts_objects`.
