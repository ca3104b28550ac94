# A wrapped file that was dropped in a cycle was saved without its last bytes

**How it showed.** A program wrapped a cluster file in `gzip.open` or a buffer, and dropped it in a reference cycle. The file was cut short, and the exit code was 0. Python does the same to a local file.

**Cause.** The collector finalizes garbage in about the order of its making, so the file was saved before its wrappers had written. A wrapper's finalizer also hides any error of the `close` that it calls.

**Fix.** While a cluster file is being written, each collection begins by holding all but the outermost layer. That one's finalizer then closes the rest in order. A file whose save fails under a wrapper's finalizer reports the loss itself, and the exit code is 120.
To put off only the file's own finalizer would not do, since `gzip.open(file, "wt")` has two layers above it. To hold all layers would put off the save until the program's end.

**Cost.** Collections take longer while a cluster file is open for writing. A loop that only makes two million lists took 2.1 and 2.6 s of CPU instead of 1.2, on a busy machine.

**Test.** `test_exits.py`: `..._dropped_in_a_cycle_...` and `..._with_nobody_to_catch_it_...`.
