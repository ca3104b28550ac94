from decimal import Decimal

import pyarrow
import pytest

import tablestack


def test_tasks_arrive_in_pandas_with_their_types(cluster, name):
    with cluster.executor(name) as job:
        job.map(abs, range(50))
        job.options(id="bad").submit(int, "x").exception()
    frame = cluster.query(f"select * from tasks where job = '{name}'").to_pandas().set_index("id")
    assert frame.attempts.sum() == 51 and (frame.finished_at >= frame.started_at).all()
    assert frame.finished_at.dtype.kind == "M"
    assert frame.error["bad"].startswith("ValueError: invalid literal")


def test_values_and_nulls(cluster):
    rows = "(1, 0.5, true, 'a', date '2020-02-03'), (null, null, null, null, null), (2, 1.5, false, '', null)"
    table = cluster.query(f"select * from (values {rows})")
    kinds = [pyarrow.int32(), pyarrow.float64(), pyarrow.bool_(), pyarrow.string(), pyarrow.date32()]
    assert table.schema.types == kinds
    assert table[2].to_pylist() == [True, None, False] and table[3].to_pylist() == ["a", None, ""]
    assert cluster.query("select sum(9007199254740993)")[0].to_pylist() == [9007199254740993]
    assert cluster.query("select job, tasks from jobs where false").shape == (0, 2)
    with pytest.raises(tablestack.QueryError, match="nowhere"):
        cluster.query("select * from nowhere")


def test_a_decimal_loses_no_digit(cluster):
    table = cluster.query("select * from (values (12345678901234567.89, 0.25), (null, null))")
    assert table[0].to_pylist() == [Decimal("12345678901234567.89"), None]
    assert table[1].type == pyarrow.float64()


@pytest.mark.parametrize(
    "statement", ["begin read only", "start transaction", "set statement_timeout = '99s'"]
)
def test_a_statement_that_the_next_query_would_not_know_of_is_refused(cluster, statement):
    with pytest.raises(tablestack.QueryError, match="session of its own"):
        cluster.query(statement)
    assert cluster.query(f"{statement}; select 1")[0][0].as_py() == 1
