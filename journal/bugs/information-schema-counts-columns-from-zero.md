# `information_schema` counted columns from zero

**Who found it.** A model that tested SQL, and had not written it.

**How it showed.** `ordinal_position` began at 0, and `where data_type = 'bigint'` found nothing.

**Cause.** The schema was DataFusion's, with Arrow's types.

**Fix.** `schemata`, `tables` and `columns` are made from the same shapes as `pg_catalog`.

**Test.** `sql::catalogs::the_information_schema_has_postgresqls_positions_and_types`.
