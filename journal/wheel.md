# One wheel

**The problem.** A user needed Rust and three installs: the command with cargo, and the package and the Snakemake plugin with pip. maturin packs an extension or a binary, but not both.

| option | outcome |
| --- | --- |
| link the command into the extension, behind a Python entry point | Not built. Every command, node and keeper would start Python first, and `up` could not start nodes by its own path |
| copy a binary into maturin's data folder | Not built. An install from a git URL has no step in which to copy it, and the binary would escape the check of glibc's version |
| two wheels | Not built. Nothing is published, so pip could not resolve one from the other |
| **a small build backend runs maturin twice, and joins the wheels** | Chosen. The same flags, for zig and the profile too, reach both builds |

The plugin is in the wheel because an extra cannot depend on an unpublished package. Snakemake finds plugins by their module's name.
`integrations/snakemake` can still be installed alone, which needs no Rust.

One run, on a machine at a load of 20 to 40:

| | |
| --- | --- |
| `scripts/wheel`, with 8 jobs | 11 minutes, and 62 CPU minutes |
| the wheel; the command in it | 46 MB; 134 MB |
| `pip install` in a new environment; adding `[all]` | 2.8 s; 39 s |
| a verified `tablestack demo` there, with no Rust on the path | 5.3 s |
| `tablestack --version`, the mean of 200, twice | 15.0 and 15.3 ms; cargo's release build took 16.9 and 14.0 |

The cost is that `pip install ./python` now builds the SQL engine too: the extension alone took one of those 11 minutes.
The wheel's symbols need glibc 2.28, but it has not been run on a system that old. zig also compiles the C code, such as the allocator, and no night has been timed on that binary.
