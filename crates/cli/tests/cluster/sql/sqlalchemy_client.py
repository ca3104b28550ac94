"""SQLAlchemy connects by $URL, binds parameters and lists tables. psycopg makes the calls that SQLAlchemy 2 has it make."""

import os

import psycopg
import sqlalchemy

engine = sqlalchemy.create_engine(os.environ["URL"])
with engine.connect() as connection:
    query = sqlalchemy.text("select id, slots from tasks where state = :state")
    assert connection.execute(query, {"state": "running"}).all() == [("stuck", 2)]
inspector = sqlalchemy.inspect(engine)
assert {"jobs", "tasks"} <= set(inspector.get_table_names())
assert "loans" in set(inspector.get_table_names("sys")) - set(inspector.get_table_names())
assert inspector.get_schema_names() == ["public", "sys"]
assert inspector.has_table("jobs") and not inspector.has_table("select 1")
tasks = sqlalchemy.Table("tasks", sqlalchemy.MetaData(), autoload_with=engine)
assert tasks.c.slots.type.python_type is int and tasks.c.ready_at.type.timezone
assert tasks.c.id.comment == "Its name within the job." and not tasks.indexes and not tasks.primary_key
with engine.connect() as connection:
    assert connection.execute(sqlalchemy.select(tasks.c.id).where(tasks.c.state == "running")).all() == [
        ("stuck",)
    ]

with psycopg.connect(os.environ["URL"]) as connection:
    columns = """
        select table_schema, replace(table_name, 'sys.', ''), position, name, data_type from columns
        order by 1, 2, 3"""
    of_pg_catalog = """
        select nspname, relname, attnum, attname, format_type(atttypid, atttypmod)
        from pg_attribute join pg_catalog.pg_class c on c.oid = attrelid join pg_namespace n on n.oid = relnamespace
        order by 1, 2, 3"""
    assert connection.execute(of_pg_catalog).fetchall() == connection.execute(columns).fetchall()
    with connection.transaction():
        assert connection.execute("select current_schema()").fetchall() == [("public",)]
    lookup = """SELECT typname AS name, oid, typarray AS array_oid, oid::regtype::text AS regtype,
        typdelim AS delimiter FROM pg_type t WHERE t.oid = to_regtype(%s) ORDER BY t.oid"""
    assert connection.execute(lookup, ["hstore"]).fetchall() == []
    assert connection.execute(lookup, ["bigint"]).fetchall() == [("int8", 20, 1016, "bigint", ",")]
    among = "select id from tasks where id = any(%s)"
    assert connection.execute(among, [["stuck", 'a "b", c']]).fetchall() == [("stuck",)]
    assert connection.execute(among, [[]]).fetchall() == []
    defaults = """select count(*), count(d.adbin) from pg_attribute left join pg_attrdef d on d.adnum = attnum
        where attrelid = %s::regclass"""
    assert connection.execute(defaults, ["public.tasks"]).fetchall() == [(len(tasks.c), 0)]
