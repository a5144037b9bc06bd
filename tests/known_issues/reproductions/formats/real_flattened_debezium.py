#!/usr/bin/env python3
"""real_flattened_debezium.py BIN [CASE] [control]: a real Debezium follows a real PostgreSQL, and flattens its events as change-capture.md and the rejects advise:
add.fields=op,source.ts_ms,lsn, the converter's replace.null.with.default=false, and skipped.operations=none. The control sends whole events.
  key_update   a key changes in a row with a large text: the deletion is applied and the insertion rejected, so the row is under neither key
  default      with defaults = 'exact', NULL under DEFAULT now() becomes 1970, since the flattening has a replace.null.with.default of its own
  text_matrix  a TEXT[] of two dimensions is stored as addresses of Java objects
  nan          a NUMERIC that is NaN becomes NULL, without the promised warning
  truncate     the rows stay, without the promised reject
  own_deleted  the source has a column _deleted, which the table lacks: rows in which it is true are deleted
  generated    a generated column is NULL in rows that are inserted after the snapshot, in whole events too (the control inserts them before)
Last line: rows that differ from the source's while the rejects are empty or, in key_update, rows that are under neither key."""

from lib import *
from lib_formats import *

sys.path.append(os.path.dirname(lib.__file__) + "/edges")
from lib_debezium import Source

CASES = {  # The source's columns, the type of v here, its first value, and the source's later statement.
    "key_update": (
        "v TEXT",
        "TEXT",
        "(SELECT string_agg(md5(s::text), '') FROM generate_series(1, 2000) s)",
        "UPDATE t SET id = id + 100",
    ),
    "default": ("v TIMESTAMP DEFAULT now()", "TIMESTAMP", "'2027-01-09'", "UPDATE t SET v = NULL"),
    "text_matrix": ("v TEXT[]", "JSONB", "'{}'", "UPDATE t SET v = '{{a,b},{c,d}}'"),
    "nan": ("v NUMERIC(9,2)", "DECIMAL(9,2)", "1", "UPDATE t SET v = 'NaN'"),
    "truncate": ("v INT", "INT", "1", "TRUNCATE t"),
    "own_deleted": ("v INT, _deleted BOOLEAN", "INT", "1", "UPDATE t SET _deleted = true"),
    "generated": ("v INT GENERATED ALWAYS AS (id * 2) STORED", "INT", None, "INSERT INTO t SELECT generate_series(11, 20)"),
}
case, control = arguments(*CASES)
theirs, ours, first, later = CASES[case]
k = Kafka()
c = Follower(k)
pg = Source()
pg.q(
    f"CREATE TABLE t (id INT PRIMARY KEY, {theirs}); INSERT INTO t SELECT g{f', {first}' if first else ''} FROM generate_series(1, 10) g; CREATE TABLE last (id INT PRIMARY KEY)"
)
if case == "generated" and control:
    pg.q(later)
    later = "SELECT 1"
flattening = dict(
    transforms="u",
    transforms_u_type="io.debezium.transforms.ExtractNewRecordState",
    transforms_u_add_fields="op,source.ts_ms,lsn",
    transforms_u_delete_tombstone_handling_mode="rewrite",
)
prefix = pg.capture(
    k,
    value_converter="org.apache.kafka.connect.json.JsonConverter",
    value_converter_replace_null_with_default="false",
    skipped_operations="none",
    **{} if control or case == "generated" else flattening,
)
t = prefix + "t"
k.made += [t, prefix + "last"]
has = lambda t, n: until(lambda: t in k.admin.list_topics(timeout=10).topics and len(k.read(t)) >= n, 60)
assert has(t, 10) and len(c.follow("TABLE", "t", f"id INT PRIMARY KEY, v {ours}", t, ", defaults = 'exact'")) >= 10, c.rejects(
    "t"
)
pg.q(later)
pg.q("INSERT INTO last VALUES (1)")
assert has(prefix + "last", 1)
time.sleep(2)
c.copied("t", t)
want, got, why = (
    dict(pg.q(f"SELECT id, {'to_jsonb(v)' if ours == 'JSONB' else 'v'} FROM t")),
    dict(c.must("SELECT * FROM t")),
    c.rejects("t"),
)
wrong = sorted(i for i in {*want, *got} if want.get(i, "no row") != got.get(i, "no row"))
say(
    *(f"row {i}: the source has {want.get(i, 'no row')!s:.40}, the table {got.get(i, 'no row')!s:.40};" for i in wrong[:1]),
    len(got),
    "rows; rejects:",
    {it[:70] for it in why},
)
print(10 - len(got) if case == "key_update" else 0 if why else len(wrong))
