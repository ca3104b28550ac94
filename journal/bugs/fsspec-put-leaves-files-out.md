# fsspec's `put` sent other files, or fewer, and raised nothing

**How it showed.** `put("a[1]", …)` sent `a1`. A recursive `put` of a `pathlib.Path` put all files at the top of the target, where `b/x` overwrote `a/x`. So did `put`, `copy` and `get` of a list.
A recursive `put` made an empty directory of a link to a folder, or of a folder that it could not read, and passed over a missing name in a list.

**Cause.** All of that is inherited. fsspec expands local sources with its local file system, which omits what it cannot list, and it flattens whatever is not a `str`.

**Fix.** Local sources get [the checks that ours have](fsspec-takes-a-name-for-a-pattern.md). A `Path` means what its string does. A list with two files of one name is refused, and so is a tree
with a link to a folder, or a folder that cannot be read. All that comes before anything is sent.

**Test.** `python/tests/test_files_together.py`: `put_takes_no_local_name_for_a_pattern`, `a_copy_from_a_path_object_keeps_its_tree`, `no_copy_of_a_list_overwrites_what_it_copies` and `put_takes_no_folder_for_empty`.

**Cost.** A local tree, and the sources in a list, are listed twice. `put(Path("f"), "/x")` now makes the file `/x`, and no longer `/x/f`, unless `/x` is a directory.
