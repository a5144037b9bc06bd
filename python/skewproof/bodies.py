"""Turns tables and dictionaries into the bodies of requests."""

import dataclasses
import datetime
import decimal
import json
import math
import re
import uuid
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, Protocol

from skewproof.gateways import Rejected, log

BODY_BYTES = 2 << 20
# A zero that no encoder writes. It stands for NaN or an infinity in a trial.
STAND_IN = "0e-0"
TEXT_EXPECTED = re.compile(r"expected (?:TEXT|CHARACTER|VARCHAR)[^,]*, found (\S+)$")


class ArrowData(Protocol):
    """A table or a batch of pyarrow, a DataFrame of pandas or Polars, and the like."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


Records = ArrowData | Iterable[Mapping[str, Any]]


@dataclasses.dataclass(frozen=True)
class Field:
    name: str
    json: str
    trial: str
    """The same with a number in place of NaN or an infinity, whose string a column of text would take."""
    is_decimal: bool

    def quoted(self) -> "Field":
        """A Decimal as a string."""
        return Field(self.name, f'"{self.json}"', f'"{self.json}"', is_decimal=False)


class TypedLine(bytes):
    """A line that keeps its fields, since the types of their columns matter."""

    fields: list[Field]
    trial: bytes

    @classmethod
    def of(cls, fields: list[Field]) -> bytes:
        made = cls(joined((it.name, it.json) for it in fields).encode())
        made.fields, made.trial = fields, joined((it.name, it.trial) for it in fields).encode()
        return made if made.trial != made or any(it.is_decimal for it in fields) else bytes(made)


@dataclasses.dataclass
class Batch:
    rows: Any
    """A list of lines of JSON, or a table of pyarrow."""

    def __len__(self) -> int:
        return len(self.rows)

    def split(self, parts: int) -> list["Batch"]:
        step = max(1, math.ceil(len(self) / parts))
        return [Batch(self.rows[start : start + step]) for start in range(0, len(self), step)]

    def trial(self) -> bytes | None:
        """A body that a gateway must find good before this one is sent, if any."""
        if not (isinstance(self.rows, list) and any(isinstance(it, TypedLine) and it.trial != it for it in self.rows)):
            return None
        return b"\n".join(it.trial if isinstance(it, TypedLine) else it for it in self.rows)

    def decimals_meant_as_text(self, error: Rejected) -> set[str]:
        """The field that `error` is about, if that is a Decimal for a column of text."""
        found = TEXT_EXPECTED.search(str(error))
        if not (found and error.row and isinstance(self.rows, list) and isinstance(row := self.rows[error.row - 1], TypedLine)):
            return set()
        # A column may be filled by a field of another name.
        fields = [it for it in row.fields if it.name == error.column] or [it for it in row.fields if it.json == found[1]]
        return {it.name for it in fields if it.is_decimal and len(fields) == 1}

    def quote_decimals(self, names: set[str]) -> None:
        if names and isinstance(self.rows, list):
            self.rows = [
                TypedLine.of([it.quoted() if it.is_decimal and it.name in names else it for it in row.fields])
                if isinstance(row, TypedLine)
                else row
                for row in self.rows
            ]

    def encode(self) -> tuple[bytes, str]:
        """Its body, and the media type of that."""
        if isinstance(self.rows, list):
            return b"\n".join(self.rows), "application/x-ndjson"
        import pyarrow

        sink = pyarrow.BufferOutputStream()
        with pyarrow.ipc.new_stream(sink, self.rows.schema) as writer:
            writer.write_table(self.rows)
        return sink.getvalue().to_pybytes(), "application/vnd.apache.arrow.stream"


class Taken:
    """Keeps what a source has given, since many can be read only once."""

    def __init__(self, source: Any) -> None:
        self._source, self._is_reader = source, hasattr(source, "read_next_batch")
        is_whole = isinstance(source, Mapping | Sequence) or hasattr(source, "iloc") or hasattr(source, "__arrow_c_stream__")
        self._items: list[Any] | None = None if is_whole and not self._is_reader else []
        self._rest = iter(() if self._items is None else source)
        self._is_inside_source = False
        self._unqueued: Iterator[Batch] | None = None

    def unqueued(self) -> Iterator[Batch]:
        """Gives each batch once, however often this is called or interrupted."""
        if self._unqueued is None:
            self.take_all()
            self._unqueued = iter(self.batches())
        return self._unqueued

    def take_all(self) -> None:
        """After an interrupt it goes on, unless that came inside the source, which may since have ended or skipped a record."""
        if self._items is None:
            return
        if self._is_inside_source:
            log.warning("send was interrupted inside its source, so only the first %d of its items are pending", len(self._items))
            return
        self._encode_last(self._items)
        self._is_inside_source = True
        for item in self._rest:
            self._is_inside_source = False
            self._items.append(item)
            self._encode_last(self._items)
            self._is_inside_source = True
        self._is_inside_source = False

    def _encode_last(self, items: list[Any]) -> None:
        """A source may fill one dictionary again and again."""
        if items and not self._is_reader and not isinstance(items[-1], Encoded):
            items[-1] = Encoded(line(items[-1]))

    def batches(self) -> list[Batch]:
        if self._is_reader:
            import pyarrow

            return batches(pyarrow.Table.from_batches(self._items, self._source.schema))
        return batches(self._source if self._items is None else self._items)


@dataclasses.dataclass
class Encoded:
    line: bytes


def batches(records: Any) -> list[Batch]:
    if isinstance(records, Mapping):
        raise TypeError("expected a table or a list of records, found one dictionary")
    is_pandas = hasattr(records, "iloc")
    if not (is_pandas or hasattr(records, "__arrow_c_stream__")):
        lines = [it.line if isinstance(it, Encoded) else line(it) for it in records]
        return Batch(lines).split(1 + sum(map(len, lines)) // BODY_BYTES)
    import pyarrow

    table = from_pandas(records) if is_pandas else pyarrow.table(records)
    # A slice of views or of a dictionary would be written with all the texts of the whole.
    for at, field in enumerate(table.schema):
        plain = field.type.value_type if pyarrow.types.is_dictionary(field.type) else field.type
        plain = pyarrow.large_string() if str(plain) == "string_view" else plain
        if plain != field.type:
            table = table.set_column(at, field.name, table[at].cast(plain))
    # Each is copied, since a table may share its memory with arrays that the caller fills again.
    parts = Batch(table).split(1 + table.nbytes // BODY_BYTES)
    return [Batch(pyarrow.ipc.open_stream(part.encode()[0]).read_all()) for part in parts]


def from_pandas(frame: Any) -> Any:
    """A table with the frame's values. pyarrow alone would change those that do not fit the type that it infers."""
    import pyarrow

    # An index is data only if it has a name.
    named = [name for name in frame.index.names if name is not None and name not in frame.columns]
    frame = frame.reset_index(named) if named else frame.copy(deep=False)
    # The columns whose values must be looked at one by one.
    doubtful = []
    for name, column in list(frame.items()):
        values = getattr(column.dtype, "categories", column)
        if values.dtype.name.startswith("period"):
            raise TypeError(f"column {name} holds periods; convert them with to_timestamp()")
        kinds = set(map(type, values.dropna())) if values.dtype == object else set()
        if any(issubclass(kind, Mapping | list | tuple) or kind.__name__ == "ndarray" for kind in kinds):
            if has_one_shape(column):
                doubtful.append(name)
            else:
                frame[name] = column.map(lambda it: document(without_pandas(it, is_short=True)), na_action="ignore")
        elif len({(issubclass(kind, datetime.date), issubclass(kind, datetime.datetime)) for kind in kinds}) > 1:
            raise TypeError(f"column {name} mixes dates or times with other values; give them all one type")
        elif len({kind.__name__ in ("bool", "bool_") for kind in kinds}) > 1:
            raise TypeError(f"column {name} mixes booleans with other values; give them all one type")
        elif decimal.Decimal in kinds:
            doubtful.append(name)
    table = pyarrow.Table.from_pandas(frame, preserve_index=False)
    for name in doubtful:
        at, items = frame.columns.get_loc(name), [without_pandas(it, is_short=False) for it in frame[name]]
        field = keeping_digits(table.field(at), items)
        if not field.equals(table.field(at)):
            table = table.set_column(at, field, pyarrow.array([as_field(field, it) for it in items], field.type))
    return table


def keeping_digits(field: Any, values: list[Any]) -> Any:
    """The field with JSON in place of each type that would write a number otherwise, since 1 is not 1.0 in a document.

    Times of several offsets become texts, since a type has only one zone.
    """
    import pyarrow

    present = [it for it in values if it is not None]
    if pyarrow.types.is_struct(field.type):
        return field.with_type(pyarrow.struct([keeping_digits(f, [it[f.name] for it in present]) for f in field.type]))
    if pyarrow.types.is_list(field.type):
        return field.with_type(pyarrow.list_(keeping_digits(field.type.value_field, [item for it in present for item in it])))
    if pyarrow.types.is_timestamp(field.type) and len({it.utcoffset() for it in present}) > 1:
        return field.with_type(pyarrow.string())
    has_integers = pyarrow.types.is_floating(field.type) and any(isinstance(it, int) for it in present)
    has_scales = pyarrow.types.is_decimal(field.type) and any(
        decimal.Decimal(it).as_tuple().exponent != -field.type.scale for it in present
    )
    if has_integers or has_scales:
        return field.with_type(pyarrow.string()).with_metadata({"ARROW:extension:name": "arrow.json"})
    return field


def as_field(field: Any, value: Any) -> Any:
    """A value for a field that `keeping_digits` gave."""
    if isinstance(value, dict):
        return {it.name: as_field(it, value[it.name]) for it in field.type}
    if isinstance(value, list):
        return [as_field(field.type.value_field, it) for it in value]
    if isinstance(value, datetime.datetime) and field.type == "string":
        return as_json(value)
    return document(value) if field.metadata and value is not None else value


def has_one_shape(column: Any) -> bool:
    """Whether the type that pyarrow infers for some nested values holds each as it is."""
    import pyarrow

    try:
        return is_same(pyarrow.array(column).to_pylist(), [without_pandas(it, is_short=False) for it in column])
    except (pyarrow.ArrowException, TypeError, OverflowError):
        return False


def is_same(one: Any, other: Any) -> bool:
    """As `==`, but a boolean equals no number."""
    if isinstance(one, dict) and isinstance(other, dict):
        return one.keys() == other.keys() and all(is_same(it, other[key]) for key, it in one.items())
    if isinstance(one, list) and isinstance(other, list):
        return len(one) == len(other) and all(map(is_same, one, other))
    return isinstance(one, bool) == isinstance(other, bool) and bool(one == other)


def without_pandas(value: Any, is_short: bool) -> Any:
    """With None for whatever pandas calls missing, and no type of numpy. A short float32 keeps only its own digits."""
    import numpy
    import pandas

    if isinstance(value, Mapping):
        return {key: without_pandas(it, is_short) for key, it in value.items()}
    if isinstance(value, list | tuple | numpy.ndarray):
        return [without_pandas(it, is_short) for it in value]
    if pandas.isna(value):
        return None
    if isinstance(value, numpy.datetime64):
        return pandas.Timestamp(value)
    if is_short and isinstance(value, numpy.floating):
        return float(str(value))
    return value.item() if isinstance(value, numpy.generic) else value


def line(record: object) -> bytes:
    if not isinstance(record, Mapping):
        raise TypeError(f"expected a dictionary as a record, found a {type(record).__name__}")
    try:
        # A large float has an exponent, and may need more than its shortest digits.
        if "e+1" not in (text := ENCODER.encode(record)):
            return text.encode()
    except ValueError:
        pass
    return TypedLine.of([field_of(key, it) for key, it in record.items()])


def field_of(key: Any, value: Any) -> Field:
    is_decimal = isinstance(value, decimal.Decimal) and value.is_finite()
    return Field(name_of(key), document(value), document(value, STAND_IN), is_decimal)


def name_of(key: Any) -> str:
    return key if isinstance(key, str) else json.dumps(key)


def joined(fields: Iterable[tuple[str, str]]) -> str:
    """An object, from the names and the JSON of its fields."""
    return "{" + ",".join(f"{ENCODER.encode(name)}:{item}" for name, item in fields) + "}"


def document(value: Any, stand_in: str | None = None) -> str:
    """JSON in which a Decimal is a number, and NaN and the infinities are strings, unless they have a `stand_in`."""
    if hasattr(value, "tolist") and getattr(value, "dtype", None) is not None and value.dtype.kind not in "mM":
        value = value.tolist()
    if isinstance(value, Mapping):
        return joined((name_of(key), document(it, stand_in)) for key, it in value.items())
    if isinstance(value, list | tuple):
        return "[" + ",".join(document(it, stand_in) for it in value) + "]"
    if isinstance(value, decimal.Decimal):
        return str(value) if value.is_finite() else f'"{value}"'
    if isinstance(value, float) and not math.isfinite(value):
        return stand_in or ENCODER.encode(json.dumps(value))
    if isinstance(value, float) and 1e16 <= abs(value) <= 2**63:
        # Its shortest digits would be another BIGINT.
        return str(int(value))
    return ENCODER.encode(value)


def as_json(value: Any) -> Any:
    if isinstance(value, datetime.date | datetime.time):
        text = value.isoformat()
        return None if text == "NaT" else text
    if isinstance(value, decimal.Decimal):
        raise ValueError("the encoder cannot write a Decimal as a number")
    if isinstance(value, uuid.UUID):
        return str(value)
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError(f"a record cannot hold a {type(value).__name__}")


ENCODER = json.JSONEncoder(allow_nan=False, default=as_json, separators=(",", ":"))
