# One decoder for the files that people write

**The problem.** Seven readers took bytes as they came, and [two of them misread a file in silence](bugs/files-as-people-save-them.md).

**The choice.** `tablestack-text` chains `flate2`, `encoding_rs_io` and `eolify`, and every reader calls it. A job file's blocks are hashed after decoding,
so a submission can be resumed from a compressed copy. `1.0` and `null` are handled by the types of a line's fields.

| option | outcome |
| --- | --- |
| Replace invalid UTF-8, as the decoder does by default | Rejected: a Latin-1 list would silently name other samples |
| Guess Latin-1, or UTF-16 without a mark | Rejected: both are errors that name the line |
| Parse a refused line again as a `Value`, and mend it | Not built: a `Value` drops duplicate fields, and a file from pandas would be parsed twice |
| Track the field's path on every line | Not built: only a bad line is parsed again, with `serde_path_to_error` |
| Take JSON arrays and indented JSON | Not built: blocks are cut at line ends, before parsing. The error gives the `jq` command |
| Keep the white space around a list's item | Rejected: a trailing space is as invisible as a byte order mark. A job file can hold such an item |
| Take a `.csv` list's lines as they are | Rejected after trying variants of a list: with all values quoted, as R writes them, each item kept its quotes. A table of one column gives its values |
| Refuse a `.csv` list with several columns, or guess at its header | Rejected: commands split such lines themselves, and a header looks like any item |

**Cost.** The example `survey` planned a night of 1M tasks (410 MB), five times each in turn. This was a development build, on 32 cores at a load of 37, so the ranges are wide.

| | tasks a second: median (range) | CPU for a task |
| --- | --- | --- |
| before | 1.26M (0.90M to 1.43M) | 5.17 µs (4.98 to 5.81) |
| after | 1.20M (0.94M to 1.65M) | 5.33 µs (5.02 to 5.56) |

Cachegrind counted 5% more instructions. Two thirds of those are in `memcpy`, from the decoder's two copies on the reading thread, and a tenth trimmed lines, which clean lines now skip.
The thread that places tasks bounds the rate, and its work has not changed.

`Cargo.lock` has `encoding_rs` 0.8.35. Version 0.8.44 turns on features of `simdutf8`, which rebuilds the SQL engine once.
