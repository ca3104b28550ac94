# One declaration of a table

**Problem.** A table was declared three times: as a struct, in a `persist!` list of its fields, and as a view written by hand for SQL.
So SQL had 19 views of 41 stored tables, and a new column did not show until somebody wrote it out again.

**Options.** They were weighed by reasoning. None but the last was built here, and nothing was timed.

| option | gives | lacks |
| --- | --- | --- |
| `serde_arrow` | Arrow's schema and arrays from serde, with nested types | Doc comments, and computing only the wanted columns. The kernel would depend on Arrow, and our PostgreSQL wire has five flat types |
| `schemars` | Names, types and doc comments, as JSON Schema | Values. It needs its own derive on every type that a row can reach |
| `documented` | Doc comments | Types and values |
| `macro_rules!` around the struct | No procedural macro | The struct is no longer plain Rust, so rustfmt leaves it alone. Generics and attributes are hard to parse |
| our derive, over serde | All of it | It is ours to keep: about 600 lines of macro, and 600 of probe, serializer and cells |

**Choice.** The derive reads only what serde cannot tell: the fields' names, their doc comments, and which are tables. Types and values come from the
`Serialize` and `Deserialize` that every row has already, so a field of any type is a column with no further code.
No existing derive knows our pages, so `Persist` had to be generated by us in any case. The stored format is still postcard's.

**What follows from it.**

- What is nested is JSON text. A `u64` is shown as the `i64` with the same bits, in JSON too, so that ids which are hashes can be joined.
- Serde writes `[u8; 2]` and `(u8, u8)` alike, so both are shown in hexadecimal.
- `#[column(secret)]` masks a column, and JSON does not know of it. A secret that may be nested needs a type that masks itself.
- `Persist::load` fills in a blank value, where it used to return a new one. A box whose type is erased could not be loaded otherwise.
- A scan's filter skips keyed groups, but does not seek in a tree. That would need a key made from cells, and the least value of its other parts.
  A query that must seek has a view written for it.

**What failed.** The JSON was first written by `serde_json`. That crate compares integers with its `Value`, so linking it broke the inference of types in
an unrelated test of the kernel. Fifty lines write the JSON now. And a method `rows` on the trait hid a group's own `rows` behind `Shared`, so the trait has no methods.
