# callbacks-global-is-stored-for-each-call

A large global that a callback uses, as in `submit(f, lambda: DATA[i])`, is stored again for each call if another of its globals changes. Pass the data as an argument.

**Who found it.** A model that tested these fixes and had not written them.

**How it showed.** [Its script](../../../checks/known/python/callbacks-global-is-stored-for-each-call.py) has the steps. It is a loss of room, and breaks none of [the promises](../../../checks/PROMISES.md). One run ended with:

    30 calls that share 2 MB took 181 MB of the cluster's disks

**Cause.** `ModuleState.dump` in `pickling.py` makes one pickle, which is not cut into pieces as the arguments are. [The fix that brought this](../argument-replaces-the-functions-globals.md) names that cost only for differing code. The same calls took under 1 MB before.

**Not fixed.** It was found too late to try a fix. That pickle could go through `_Pieces` too.
