# SQL's wire: pgwire's messages, and a loop of our own

**Problem.** `psql` and PostgreSQL's drivers must work, a large answer must stream, and a query must be cancellable. The starting design took `datafusion-postgres` for that.

**Options**, judged by reading them. Nothing was measured.

1. *`datafusion-postgres`.* It and its catalog turn on all of DataFusion's default features (Parquet, four compressors), and no dependant can turn them off.
2. *pgwire's query loop.* It collects all rows of an extended query before it sends one, reserves memory for as many rows as the client names, and hears a
   cancellation only until the first row.
3. *pgwire's messages and SCRAM, in a loop of our own.* Chosen (`e00d074`).

**A wrong guess.** We took pgwire's decoder to be safe from strangers. It trusts every length and count, so a short message made it panic, or read on into the next.
To catch the panic would have left the second, and a line in the log for each try. So each message is now cut out and checked before pgwire sees it.

**The price.** Tools that browse more than [a little](sql-drivers.md) of `pg_catalog` do not work. psql's `\dt` and `\d` are recognised and rewritten.
