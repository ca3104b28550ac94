# Strangers took all SQL sessions

**How it showed.** `strangers-take-all-sql-sessions.py`: 103 connections without a credential kept the admin out. Its `Flush` had since been refused as out of place, but `Terminate` still did the same.

**Cause.** A session's place was taken at any message after the challenge, before the proof was checked.

**Fix.** The [port](../../crates/db/sql/src/port/mod.rs) takes a place only after the proof. Before it, it only looks whether there is one, so that a client can try the next store. `Terminate` ends a login.

**Test.** `sql::clients::malformed_messages_get_a_protocol_error_and_nothing_panics` sends each of these in the place of a proof.

**Cost.** Of two clients that race for the last place, one hears of it only at its first query.
