# An `open` failed for a neighbour's rename

**Found by** a model that tested the mount and had not written it.

**How it showed.** While programs on one mount replaced a file by renames, about one `open` in 2,500 gave `ESTALE`.

**Cause.** An `open` of a file that had been replaced since its lookup counted on Linux looking again, which it does only once.

**Fix.** The file that the second lookup finds counts as open: its bytes are fetched before it loses its name.

**Test.** `mount::reading::an_open_never_fails_for_a_neighbours_rename`.
