# mapped-data-is-newer-than-its-index

Data that a program changes through a shared map on a mount is dated when it is closed, so `make` takes an index that was written in between for stale. Call `msync` before you write the index.

**Who found it.** A model that tested the mount's times.

**How it showed.** [Its script](../../../checks/known/mapped-data-is-newer-than-its-index) has the steps. `ddf19c2d` does the same.

**Likely cause.** A save first saves the files that its process wrote earlier, but `written_before` knows nothing of mapped pages.

**Not fixed.** The save could write back the process's mapped pages first, as an unlock does. That was not tried.
