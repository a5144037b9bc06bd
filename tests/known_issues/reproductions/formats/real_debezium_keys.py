#!/usr/bin/env python3
"""real_debezium_keys.py BIN [CASE] [control]: a real Debezium follows a real PostgreSQL whose rows have the ids 0 to 9. The table has the key id.
  index_delete  REPLICA IDENTITY USING INDEX of another unique column: a DELETE leaves its rows here, and deletes row 0, which is Debezium's made-up key
  index_update  the same: an UPDATE of that other column deletes row 0
  index_key     the same: an UPDATE of id leaves the old rows. The controls of these three have the default replica identity.
  no_key        the source has no primary key, but REPLICA IDENTITY FULL, and rows are flattened: an UPDATE of id leaves the old rows. The control sends whole events.
  insertion     flattened with add.fields=op: an INSERT with a NULL array is rejected if a DELETE of another row came just before. The control inserts first.
  real          a REAL of 2^36 is another number in a DOUBLE PRECISION column, as in topics/8. The control's source has a double.
Last line: rows that differ from the source's while the rejects are empty or, in insertion, at all."""

from lib import *
from lib_formats import *

sys.path.append(os.path.dirname(lib.__file__) + "/edges")
from lib_debezium import Source

unless = lambda trigger, control="": control if CONTROL else trigger
INDEXED = "(id INT PRIMARY KEY, v INT NOT NULL); CREATE UNIQUE INDEX u ON t (v);" + unless(
    "ALTER TABLE t REPLICA IDENTITY USING INDEX u;"
)
steps = ["DELETE FROM t WHERE id = 1", "INSERT INTO t VALUES (50, NULL)"]
CASES = {  # The source's definition, the type of v here, its first value, and the source's later statements.
    "index_delete": (INDEXED, "INT", "g + 10", "DELETE FROM t WHERE id > 6"),
    "index_update": (INDEXED, "INT", "g + 10", "UPDATE t SET v = v + 100 WHERE id > 6"),
    "index_key": (INDEXED, "INT", "g + 10", "UPDATE t SET id = id + 100 WHERE id > 6"),
    "no_key": (
        "(id INT NOT NULL, v INT); ALTER TABLE t REPLICA IDENTITY FULL;",
        "INT",
        "g + 10",
        "UPDATE t SET id = id + 100 WHERE id > 6",
    ),
    "insertion": ("(id INT PRIMARY KEY, v INT[]);", "JSONB", "NULL", "; ".join(unless(steps, steps[::-1]))),
    "real": (f"(id INT PRIMARY KEY, v {unless('REAL', 'FLOAT8')});", "FLOAT8", "1", "UPDATE t SET v = 68719476736"),
}
case, control = arguments(*CASES)
theirs, ours, first, later = CASES[case]
k = Kafka()
c = Follower(k)
pg = Source()
pg.q(
    f"CREATE TABLE t {theirs} INSERT INTO t SELECT g, {first} FROM generate_series(0, 9) g; CREATE TABLE last (id INT PRIMARY KEY)"
)
flattening = dict(
    transforms="u",
    transforms_u_type="io.debezium.transforms.ExtractNewRecordState",
    transforms_u_add_fields="op" if case == "insertion" else "op,source.ts_ms,lsn",
    transforms_u_delete_tombstone_handling_mode="rewrite",
)
prefix = pg.capture(k, **flattening if case == "insertion" or case == "no_key" and not control else {})
t = prefix + "t"
k.made += [t, prefix + "last"]
has = lambda t, n: until(lambda: t in k.admin.list_topics(timeout=10).topics and len(k.read(t)) >= n, 60)
assert has(t, 10) and len(c.follow("TABLE", "t", f"id INT PRIMARY KEY, v {ours}", t)) == 10, c.rejects("t")
pg.q(later)
pg.q("INSERT INTO last VALUES (1)")
assert has(prefix + "last", 1)
time.sleep(2)
c.copied("t", t)
want, got, why = (
    dict(pg.q(f"SELECT id, {'to_jsonb(v)' if ours == 'JSONB' else 'v::' + ours} FROM t")),
    dict(c.must("SELECT * FROM t")),
    c.rejects("t"),
)
wrong = sorted(i for i in {*want, *got} if want.get(i, "no row") != got.get(i, "no row"))
say(
    *(f"row {i}: the source has {want.get(i, 'no row')}, the table {got.get(i, 'no row')};" for i in wrong[:2]),
    "rejects:",
    {it[:70] for it in why},
)
print(0 if why and case != "insertion" else len(wrong))
