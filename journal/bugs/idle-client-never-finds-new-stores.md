# An idle client never found the new stores

**How it showed.** `idle-client-never-finds-new-stores`: all stores were replaced while a client was idle. Its next call failed after the whole
timeout, though its access file was current.

**Cause.** After connecting, it asked only the stores of its map.

**Fix.** Stores [send their map to idle clients](running-client-writes-to-removed-stores.md). Before a client uses a new connection it also reads its
access file again, at most once a second, and asks the stores there that are new to it.

**Test.** `a_client_that_had_no_connection_through_the_move_reads_its_access_file_again` in `retired.rs`.

**Cost.** That read. A listed store that never answers delays a new connection by 250 ms, at most once a second.
