"""The values that expressions are drawn over: for each type, ordinary ones and awkward ones."""

import datetime
import struct

ZONED = "timestamp with time zone"
ORDINARY_TIMES = ["2027-01-04 22:00:02.889", "2024-02-29 12:30:00", "1999-12-31 23:59:59.999999", "2021-01-31 06:00:00.5"]

# A type's ordinary values suit nearly every function. Its awkward ones are for the edges.
POOLS = {
    "boolean": (["true", "false"], ["t", "NO"]),
    "smallint": (["1", "2", "3", "7"], ["0", "-1", "-5", "31", "32767", "-32768"]),
    "integer": (["1", "2", "3", "5", "12"], ["0", "-1", "-7", "32", "65", "40000", "2147483647", "-2147483648"]),
    "bigint": (["1", "4", "9", "25"], ["0", "-1", "-13", "4294967296", "1800000000123456", "9223372036854775807", "-9223372036854775808"]),
    "double precision": (
        ["0.25", "0.5", "0.75", "0.1", "1"],
        ["0", "-0", "2.5", "-2.5", "3.5", "NaN", "Infinity", "-Infinity", "1e15", "1e23", "1e-5", "1e200", "1.7976931348623157e308",
         "5e-324", "2147483647.5", "9007199254740993", "1799100002.889", "-123456.789"],
    ),
    "numeric": (
        ["2.5", "0.125", "3", "1.50", "12.345"],
        ["0", "0.00", "1", "1.000", "-2.5", "-0.5", "0.9", "1.1", "9999", "10000", "1e-20", "8e38", "0.99999", "-32768.5",
         "1.00000000000000000000000000000000000001", "123456789012345678901234567890.123456789"],
    ),
    "numeric(9,3)": (["2.5", "0.125", "7", "12.345"], ["0", "-0.001", "-2.5", "999999.999", "-999999.999"]),
    "numeric(38,10)": (["1.5", "0.0000000007", "42"], ["0", "-3.25", "9" * 28 + "." + "9" * 10, "-" + "9" * 28]),
    "text": (
        ["se", "hello world", "Hosts", "a,b,,c", "abcabc"],
        ["", " ", "  x ", "é😀ß", "ÉCOLE", "it's", 'say "hi"', "back\\slash", "100%_", "select", "NULL", "{a}", "12", "two\nlines", "job-42_x"],
    ),
    "date": (["2027-01-04", "2024-02-29", "2021-01-31", "2000-01-01"], ["1969-12-31", "2021-01-03", "0001-01-01", "0044-03-15 BC", "9999-12-31", "2027-01-04 23:00+02"]),
    "timestamp": (
        ORDINARY_TIMES,
        ["1970-01-01", "1969-12-31 23:59:59.5", "2027-03-28 02:30:00", "2027-10-31 02:30:00", "2027-01-04T23:00:00+02:00",
         "0001-01-01 00:00:00 BC", "12345-06-07 08:09:10", "2027-01-04 24:00", "2016-12-31 23:59:60", "2020-01-01 00:00:00.0000005"],
    ),
    ZONED: (
        [time + zone for time, zone in zip(ORDINARY_TIMES, ["+02:00", "Z", "-0330", ""])],
        ["2027-03-28 01:00:00+00", "2027-10-31 00:30+00", "2027-07-01 12:00 America/New_York", "2027-01-04T00:00:00+14",
         "1969-12-31 23:59:59.25-08", "0100-06-01 12:00:00+05:45 BC", "epoch"],
    ),
    "interval": (
        ["5 minutes", "1 day", "90 minutes", "2 days 03:04:05.678", "15s"],
        ["0", "30", "24 hours", "1 mon", "30 days", "-1 year -2 mons +3 days -04:05:06", "1.5 weeks", "0.3 months", "1.25 years", "1h30m",
         "@ 2 hours ago", "P1Y2M3DT4H5M6.5S", "-00:00:00.000001", "3 4:05", "100000 hours", "1 day -1 second", "500 ms"],
    ),
    "uuid": (
        ["a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "123e4567-e89b-12d3-a456-426614174000"],
        ["{A0EEBC999C0B4EF8BB6D6BB9BD380A11}", "a0ee-bc99-9c0b-4ef8-bb6d-6bb9-bd38-0a12", "0" * 32, "f" * 32],
    ),
    "jsonb": (
        ['{"se": 1.50, "Hosts": ["a", {"b": null}], "abcabc": "x"}', '[1, "two", [3], {"se": 4}, null, true]'],
        ["null", '"text"', "-1e2", "[]", '{"": 0, "12": "\\u00e9\\n\\"", "se": 1, "se": null}', ' { "b" : 1 , "aa" : 2, "a":{}} '],
    ),
}

# Each column's name, and the pool that fills it. A type that no stream holds is kept as text.
COLUMNS = {
    "yes": "boolean", "small": "smallint", "i": "integer", "j": "integer", "b": "bigint", "f": "double precision", "g": "double precision",
    "n": "numeric(9,3)", "wide": "numeric(38,10)", "free": "numeric", "s": "text", "u": "text", "d": "date", "at": "timestamp",
    "zoned": ZONED, "span": "interval", "guid": "uuid", "doc": "jsonb",
}
AS_TEXT = {"smallint", "numeric", "interval"}

# Doubles whose sums are exact in any order, as PostgreSQL's depend on it and ours do not.
SUMMABLE = ["0", "0.25", "-1.5", "8", "1024.125"] * 12 + ["NaN", "Infinity", "-Infinity", None]

ROWS = 64
# The first rows have only ordinary values.
ORDINARY_ROWS = 8


def quoted(text):
    return "NULL" if text is None else "'" + text.replace("'", "''") + "'"


def stored_type(pool):
    return "text" if pool in AS_TEXT else pool


def draw_value(rng, pool, is_ordinary):
    ordinary, awkward = POOLS[pool]
    chance = 1 if is_ordinary else rng.random()
    if chance < 0.07:
        return None
    if chance < 0.25 and (value := arbitrary(rng, pool)):
        return value
    return rng.choice(awkward if chance < 0.55 else ordinary)


def arbitrary(rng, pool):
    """A value from all over the type's range, where digits and rounding matter."""
    digits = rng.randrange(-(10 ** rng.randint(1, 18)), 10 ** rng.randint(1, 18))
    time = datetime.datetime(1971, 1, 1) + datetime.timedelta(microseconds=rng.randrange(2 * 10**15))
    any_double = struct.unpack("d", rng.randbytes(8))[0]
    return {
        "bigint": str(digits),
        "double precision": repr(rng.choice([any_double, digits / 1000, digits * 64.0, rng.uniform(-9, 9)])),
        "numeric": f"{digits}e-{rng.randint(0, 20)}",
        "numeric(9,3)": f"{digits % 10**8}e-3",
        "date": str(time.date()),
        "timestamp": str(time),
        ZONED: f"{time}{rng.randint(-11, 11):+03}",
        "interval": f"{rng.randint(-30, 30)} mons {rng.randint(-40, 40)} days {digits % 10**12} us",
    }.get(pool)


def draw_rows(rng):
    """For each row, the text of each column."""
    return [
        {"id": str(row), "summable": rng.choice(SUMMABLE)}
        | {name: draw_value(rng, pool, row < ORDINARY_ROWS) for name, pool in COLUMNS.items()}
        for row in range(ROWS)
    ]


def schema():
    return {"id": "integer", "summable": "double precision"} | {name: stored_type(pool) for name, pool in COLUMNS.items()}
