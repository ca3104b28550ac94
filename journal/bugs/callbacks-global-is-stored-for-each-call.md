# callbacks-global-is-stored-for-each-call

A large global that a callback uses, as in `submit(f, lambda: DATA[i])`, is stored again for each call if another of its globals changes. Pass the data as an argument.

**Who found it.** A model that tested these fixes and had not written them.

**How it showed.** It is a loss of room, and breaks none of [the promises](../../checks/PROMISES.md). One run ended with:

    30 calls that share 2 MB took 181 MB of the cluster's disks

**Cause.** `ModuleState.dump` in `pickling.py` makes one pickle, which is not cut into pieces as the arguments are. [The fix that brought this](argument-replaces-the-functions-globals.md) names that cost only for differing code. The same calls took under 1 MB before.

**Fix.** [The whole call is cut around its large strings and arrays](../one-pickle.md), which are stored by hash. The same calls now take under 1 MB. A large dict or list that only a callback uses is still stored with each call, as the manual says.

**Test.** `test_calls.py`: `a_large_global_is_stored_once_though_a_small_one_changes`.
