# Statements and portals did not follow PostgreSQL's protocol

**How it showed.** After a failed Parse, the old unnamed statement ran. A second statement or portal of one name replaced the first. A simple Query ended the skipping after an error. Execute ignored its row limit on a `FETCH`.
Invalid UTF-8 was replaced, so `'caf\xe9' = 'caf\xe8'`. `statement_timeout = '0s'` cancelled everything. A finished request to cancel hit the next statement 3 times in 300, and over TLS it ended without a `close_notify`.

**Cause.** The loop had been tested only with what psql and psycopg usually send. The connection of a request to cancel was closed before the session's runner had heard the request.

**Fix.** The loop follows PostgreSQL's rules and SQLSTATEs. The runner confirms a cancellation, and only then does the port end the request's connection.

**Test.** `sql::postgres::protocol` sends written and random conversations to both servers, and compares every reply but notices, reports of settings and errors' wording. The random ones found that a portal must outlive its own error.
`sql::clients::a_request_to_cancel_ends_in_order_and_hits_no_later_statement` covers cancelling.

**asyncpg.** It sends every parameter in binary, which was refused for a `numeric`. Its pools clean a connection with `CLOSE ALL` and `RESET ALL`, which were refused too.
Adding `RESET` showed that `SET … = DEFAULT` forgot the login's value, so it could lift a timeout or a read-only mode from `PGOPTIONS`.
The comparison `asyncpg_gets_postgresqls_types_and_rows` then found that our binary `numeric` kept zero digits at its end, so asyncpg wrote the same number differently.
