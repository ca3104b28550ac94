# Drivers connect by the URL that we print

> Since then, [one rule](sql-catalog.md) answers most of the drivers' queries on the catalog, and the URL [names a certificate](bugs/url-does-not-verify-the-store.md).

**Problem.** SQLAlchemy, and so pandas, could not parse a URL with several hosts, and then failed on `pg_type` and `current_schema()`. asyncpg passed `channel_binding` to the store as a setting, which was refused.

**The URL.** `host=a,b&port=1,2` is read by libpq, SQLAlchemy and asyncpg alike. No form also suits node-postgres, which takes one host and reads `sslmode=require` as "check the host's name". Our certificates name roles, so node-postgres has a URL of its own.

`sslmode=verify-ca` would suit all the drivers, but needs a file on each client, and any worker's certificate would then pass for a store's. So the URL keeps channel binding.
The store now lets in a driver that passes that parameter on, and sends it a warning. The refusal had stopped no attacker, since one who is in between can drop the parameter.

**The catalog.** A real PostgreSQL's log showed what each driver sends.

1. *`datafusion-pg-catalog`.* Not tried again: it [turns on all of DataFusion's features](sql-wire.md), and its functions would bypass our dialect.
2. *Recognise each query by its text*, as for psql. SQLAlchemy builds its queries from parts, and they change with each release. Only psycopg's lookup of a type is treated so, since it needs `regtype`.
3. *Four small tables, `= ANY (ARRAY[…])`, `SAVEPOINT` and `RELEASE`.* Chosen. Whatever else a query names is an error.

| client | works | fails |
| --- | --- | --- |
| SQLAlchemy 2.1.11, on psycopg2 and psycopg | queries, parameters, lists of tables | `get_columns` and `autoload_with`, which need `regclass`, JSON and arrays |
| pandas 3.1.2 | `read_sql` of a query, also in chunks | `read_sql` of a table's name, for the same reason |
| asyncpg, node-postgres 8.23.1 | queries, parameters | |
| JDBC 42.7.8 | queries, parameters | `getTables`, which needs `regclass` |
| ADBC | | connecting. It also fetches by `COPY … (FORMAT binary)` |

The tests cover Debian's SQLAlchemy 1.4, psycopg and asyncpg. The other rows were each run once.
