# A callback missed the changes to its call's argument

**Who found it.** A model that tested these fixes and had not written them.

**How it showed.** In `submit(train, model, lambda: model.loss())` with a global `model`, the callback got a second copy. The bug broke P21 and C42 of [the promises](../../checks/PROMISES.md). One run ended with:

    the task returned 0, and the same call in the program 7

**Cause.** Since [the fix of a module's second copies](argument-replaces-the-functions-globals.md), `_reduce_definition` in `pickling.py` puts a callback's globals into `ModuleState`'s pickle, which shares no data with the arguments. So `lambda x=MISSING: x is MISSING` is false too, and a closure under `functools.wraps` is split likewise. All were right before that fix. A process pool does the same to a named function, but refuses a lambda.

**Fix.** A lambda's global goes with the arguments if they hold it too, unless the function or named code does (`ModuleState.cede_to`). So do its other globals that contain that one.
A default that is one of the lambda's globals stays that object. A closure that `functools.wraps` has named after another global counts as an inner function.

**Tried.** A first version did not spare the globals of the named functions that a lambda calls, and left defaults alone. Two tries of `limit is MISSING` were false with it.

**Test.** `test_like_a_pool.py`: `a_callback_sees_the_global_that_is_its_calls_argument`, which failed without the fix, and `a_callbacks_default_is_still_its_global`.

**Cost.** Such a call's arguments are pickled twice. Each call with a lambda that uses a global object copies the arguments' memo.

**Left.** [A callback that reaches the argument less directly](callback-misses-a-part-of-a-global.md).
