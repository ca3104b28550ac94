# sql-url-waits-on-a-vanished-store

A query on a connection from `sql --url` hangs if its store's machine loses power while the query runs. Set `keepalives_idle` in your driver.

**Who found it.** A model that recorded clients' calls under faults. One psycopg query never returned, in `mixed` with five stores and the seed 141001.

**How it showed.** [Its script](../../../checks/known/sql/sql-url-waits-on-a-vanished-store.py) had waited for 60 s, also after the machine was back. Format 13 does the same.

**Likely cause.** The client waits for an answer and sends nothing, and Linux sends its first keepalive after two hours.

**Not fixed.** The URL could carry libpq's `keepalives_idle`, `keepalives_interval` and `keepalives_count`. That was not tried: other drivers take the same URL, and may refuse those.
