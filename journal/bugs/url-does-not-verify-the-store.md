# With the printed URL, asyncpg and node-postgres did not verify the store

**Found by** a model that tested SQL's drivers, by reading the manual.

**How it showed.** A mock with a certificate of its own took a store's SQL port, and asyncpg gave it the password.

**Cause.** The URL relied on channel binding, which asyncpg lacks and node-postgres leaves off.

**Fix.** `sql --url` writes a root certificate, and names it as `sslrootcert`. The authority's own would not do: neither driver can be told which name to expect, so [any worker's certificate would pass](../sql-drivers.md).
This one has the authority's name and key, and a name constraint that permits only `store.tablestack`. OpenSSL enforces a root's constraints, and does not check its signature.
So any client can make it, for any existing cluster. The store no longer warns a driver that binds no channel.

The mode stays `require`. Both libpq and asyncpg then verify by the file. Where the file is missing, libpq still binds the channel, and asyncpg fails.

**Test.** `sql::clients::with_the_url_no_driver_takes_a_stranger_or_a_worker_for_a_store`, for asyncpg and psycopg. node-postgres was run once, against a store and against mocks with a stranger's and a worker's certificate.

**Cost.** On another machine, asyncpg and node-postgres need that file, or a URL that was printed there.
