"""The answer to a query, as an Arrow table."""

from __future__ import annotations

from decimal import Decimal
from typing import Any

try:
    import pyarrow
except ImportError as missing:
    raise ImportError("queries need Arrow: pip install pyarrow, and pandas if you want it") from missing

# By PostgreSQL's names. What is not here, such as a list or an interval, stays text.
_TYPES = {
    "char": pyarrow.int8(),
    "int2": pyarrow.int16(),
    "int4": pyarrow.int32(),
    "int8": pyarrow.int64(),
    "float4": pyarrow.float32(),
    "float8": pyarrow.float64(),
    "numeric": pyarrow.float64(),
    "date": pyarrow.date32(),
    "timestamp": pyarrow.timestamp("us"),
    "timestamptz": pyarrow.timestamp("us", "UTC"),
}


def _array(kind: str, cells: list[str | None]) -> Any:
    if kind == "bool":
        return pyarrow.array([cell and cell == "t" for cell in cells], pyarrow.bool_())
    if kind == "numeric":
        numbers = [Decimal(cell) for cell in cells if cell is not None]
        # The sum of a bigint column is a numeric, which a float would round.
        if all(number.as_tuple().exponent == 0 and abs(number) < 2**63 for number in numbers):
            kind = "int8"
        elif any(number.is_finite() and Decimal(repr(float(number))) != number for number in numbers):
            return pyarrow.array([cell and Decimal(cell) for cell in cells])
    return pyarrow.array(cells, pyarrow.string()).cast(_TYPES.get(kind, pyarrow.string()))


def to_arrow(columns: list[tuple[str, str, list[str | None]]]) -> Any:
    arrays = [_array(kind, cells) for _, kind, cells in columns]
    return pyarrow.Table.from_arrays(arrays, names=[name for name, _, _ in columns])
