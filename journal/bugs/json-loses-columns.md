# JSON lost one of two columns of one name

**How it showed.** `sql/json-loses-columns`: `select t.state, j.state` printed one key twice, so jq read a done task as failed.

**Cause.** Keys were the columns' names. Numbers also passed through a float, which cut a long one short.

**Fix.** A repeated name gets a number that no other column has: `state_2`. Numbers are printed as the store sent them.

**Test.** `crates/cli/tests/cluster/output.rs`: `json_loses_no_column_no_digit_and_no_byte`.

**Cost.** None.
