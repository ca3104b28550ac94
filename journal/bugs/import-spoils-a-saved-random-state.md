# An import spoiled a saved state of `random`

**Who found it.** A model that tested these fixes and had not written them.

**How it showed.** A function drew, saved the state, imported a module and drew again. The saved state did not repeat that number. The bug broke P6 of [the promises](../../checks/PROMISES.md). One run ended with:

    one state gave 0.275467 and then 0.765773

**Cause.** `Residents._import` in `randomness.py` reseeds each unseeded shared generator that it has not lent. Since `_is_unseeded` replaced `_is_untouched`, that includes one from which the function has drawn. The script passed before.

**Fix.** A generator that was not lent is reseeded only if the import has brought it or seeded it. Otherwise the function keeps its stream.

**Left.** If such an import seeds the generator, a state from before it does not repeat the later numbers, as in any program.

**Test.** `test_like_a_pool.py`: `a_saved_state_repeats_what_was_drawn_after_an_import`. Three of its four cases failed without the fix.
