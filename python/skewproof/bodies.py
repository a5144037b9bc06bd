"""Turns tables and dictionaries into the bodies of requests."""

import dataclasses
import datetime
import decimal
import json
import math
import uuid
from collections.abc import Iterable, Mapping
from typing import Any, Protocol

BODY_BYTES = 2 << 20


class ArrowData(Protocol):
    """A table or a batch of pyarrow, a DataFrame of pandas or Polars, and the like."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


Records = ArrowData | Iterable[Mapping[str, Any]]


@dataclasses.dataclass
class Batch:
    rows: Any
    """A list of lines of JSON, or a table of pyarrow."""

    def __len__(self) -> int:
        return len(self.rows)

    def split(self, parts: int) -> list["Batch"]:
        step = max(1, math.ceil(len(self) / parts))
        return [Batch(self.rows[start : start + step]) for start in range(0, len(self), step)]

    def encode(self) -> tuple[bytes, str]:
        """Its body, and the media type of that."""
        if isinstance(self.rows, list):
            return b"\n".join(self.rows), "application/x-ndjson"
        import pyarrow

        sink = pyarrow.BufferOutputStream()
        with pyarrow.ipc.new_stream(sink, self.rows.schema) as writer:
            writer.write_table(self.rows)
        return sink.getvalue().to_pybytes(), "application/vnd.apache.arrow.stream"


def batches(records: Any) -> list[Batch]:
    if isinstance(records, Mapping):
        raise TypeError("expected a table or a list of records, found one dictionary")
    is_pandas = hasattr(records, "iloc")
    if not (is_pandas or hasattr(records, "__arrow_c_stream__")):
        lines = [line(record) for record in records]
        return Batch(lines).split(1 + sum(map(len, lines)) // BODY_BYTES)
    import pyarrow

    if is_pandas:
        # An index is data only if it has a name.
        named = [name for name in records.index.names if name is not None and name not in records.columns]
        table = pyarrow.Table.from_pandas(records.reset_index(named) if named else records, preserve_index=False)
    else:
        table = pyarrow.table(records)
    # A slice of views or of a dictionary would be written with all the texts of the whole.
    for at, field in enumerate(table.schema):
        plain = field.type.value_type if pyarrow.types.is_dictionary(field.type) else field.type
        plain = pyarrow.large_string() if str(plain) == "string_view" else plain
        if plain != field.type:
            table = table.set_column(at, field.name, table[at].cast(plain))
    return Batch(table).split(1 + table.nbytes // BODY_BYTES)


def line(record: Mapping[str, Any]) -> bytes:
    try:
        return ENCODER.encode(record).encode()
    except ValueError:
        return ENCODER.encode(with_quoted_nans(record)).encode()


def with_quoted_nans(value: Any) -> Any:
    if isinstance(value, Mapping):
        return {key: with_quoted_nans(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [with_quoted_nans(item) for item in value]
    return json.dumps(value) if isinstance(value, float) and not math.isfinite(value) else value


def as_json(value: Any) -> Any:
    if isinstance(value, datetime.date):
        return value.isoformat()
    if isinstance(value, decimal.Decimal | uuid.UUID):
        return str(value)
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError(f"a record cannot hold a {type(value).__name__}")


ENCODER = json.JSONEncoder(allow_nan=False, default=as_json, separators=(",", ":"))
