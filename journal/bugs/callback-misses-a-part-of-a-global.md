# callback-misses-a-part-of-a-global

A callback misses the function's changes to an argument that it reaches as part of a global, as in `submit(train, models[0], lambda: models[0].loss())`, or as a global that the function or named code uses. Give the callback the object as a parameter.

**Who found it.** The model that fixed [the direct case](callback-misses-its-calls-argument.md), as it tried its neighbours.

**How it showed.** The bug breaks P21 and C42 of [the promises](../../checks/PROMISES.md). One run ended with:

    the task returned 0, and the same call in the program 7

**Cause.** That of the direct case. `ModuleState.cede_to` gives up a lambda's global only if the arguments hold that very object, and neither the function nor named code does. A process pool also gives a named function another copy.

**Fix.** [A call is one pickle](../one-pickle.md), so every object that its parts share is one object in the task.

**Test.** `test_calls.py`: `what_a_function_and_its_arguments_share_stays_shared`.
