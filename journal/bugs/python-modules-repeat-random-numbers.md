# Tasks repeated the numbers of a seeded module, or of an object

**How it showed.** On four interpreters, 24 trials gave 10 different numbers if a module's class held the generator, 12 if a default did, and 22 if the function imported the module. `map(model.trial, ...)` gave one.

**Cause.** Only the globals of modules that were loaded before the call were searched, and only for exact types. A method's object counted as an argument.

**Fix.** Each outermost import is followed by a search of the new modules, six references deep. No task can have put an argument there yet. The shared generators are reseeded too, unless the function has seeded them or drawn from them.
A submitted method's object is part of the function. A process pool repeats its numbers, but a plain loop does not. A `SeedSequence` was at first left a copy, [which was wrong too](python-seed-sequence-repeats.md).

**Test.** `test_clean_start.py`: `..._that_a_module_seeds`, `..._outlasts_its_imports` and `..._method_draw_different_numbers`.
