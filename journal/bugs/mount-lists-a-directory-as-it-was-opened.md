# The mount listed a directory as it was when it was opened

**How it showed.** A program opened a directory, made a file in it with `openat`, and listed it by that descriptor. The file was missing, and names that had gone were still there.
The same befell one that opened a directory, waited for a lock, and then looked at what the holder had left.

**Cause.** The names were fetched at `opendir`. But Linux sends that for every `open` of a directory, and `fdopendir`, which may come any time later, sends nothing.

**Fix.** They are fetched at the first `readdir`, by the directory's identity. `opendir` only looks whether the directory is still at its path.

**Test.** `mount::a_directory_is_listed_as_it_is_when_it_is_read_and_not_when_it_was_opened`.

**Cost.** Linux holds a directory's lock during `readdir`, so this machine's changes to its names wait while it is fetched. An outage can now show at the first read, and not only at the open.
To open a directory without reading it no longer fetches its names.
