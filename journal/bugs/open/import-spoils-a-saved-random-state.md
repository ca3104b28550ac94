# import-spoils-a-saved-random-state

An interpreter's first import within a function reseeds `random`, unless the function has seeded it. A state that `getstate` saved before then does not repeat the numbers drawn since. Seed it, or import first.

**Who found it.** A model that tested these fixes and had not written them.

**How it showed.** [Its script](../../../checks/known/python/import-spoils-a-saved-random-state.py) has the steps. The bug breaks P6 of [the promises](../../../checks/PROMISES.md). One run ended with:

    one state gave 0.275467 and then 0.765773

**Cause.** `Residents._import` in `randomness.py` reseeds each unseeded shared generator that it has not lent. Since `_is_unseeded` replaced `_is_untouched`, that includes one from which the function has drawn. The script passed before.

**Not fixed.** It was found too late to try a fix. The import could put back the state of a generator that was already on the function's stream.
