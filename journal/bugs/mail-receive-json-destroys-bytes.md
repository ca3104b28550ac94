# `mail receive --json` destroyed binary bodies

**How it showed.** `clients/mail-receive-json-destroys-bytes`: two different bodies printed alike, and both were consumed.

**Cause.** Bytes that are not UTF-8 were replaced.

**Fix.** Such a body is printed as `body_base64`, and its `body` is null.

**Test.** `crates/cli/tests/cluster/output.rs`: `json_loses_no_column_no_digit_and_no_byte`.

**Cost.** None.
