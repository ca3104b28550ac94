# Modes and settings were silently dropped

**How it showed.** `BEGIN READ ONLY; CALL cancel_job(…)` cancelled the job. `SET LOCAL` outlived its transaction, as did a `SET` that was rolled back. `PGOPTIONS`, `PGTZ` and `search_path` were ignored.

**Cause.** Modes and scopes were parsed and not read, and a login's parameters never reached its session.

**Fix.** Each is [obeyed or refused](../../crates/db/sql/src/session/settings.rs).

**Test.** The three in `sql::settings`.

**Cost.** A client that logs in with another time zone than UTC, as JDBC does on such a machine, or with another encoding than UTF-8, is turned away and told why.
A store sends the settings to its runner.
