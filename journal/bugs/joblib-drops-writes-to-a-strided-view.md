# joblib's writes to a strided view of a memmap were lost

**Found by** a model that tested `97928c34`.

**How it showed.** Calls filled windows from `sliding_window_view`, and the file stayed all zeros.

**Cause.** The search for the memmap followed `.base` only through arrays.

**Fix.** It follows any `.base`, and a `memoryview`'s object.

**Test.** `test_any_view_of_a_memmap_writes_to_its_file`. Three of its four views fail without the fix.
