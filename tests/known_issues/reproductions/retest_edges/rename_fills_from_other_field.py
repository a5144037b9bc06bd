"""rename_fills_from_other_field.py BIN [plain|lsn|own] [control]

O15 and K8: RENAME COLUMN changes no value, and a table equals its source. The source has two columns, phone and mobile, and the table takes only mobile.
The source drops phone and renames mobile to phone, and the same RENAME is run here. The table reads its topic again, and rows whose mobile is NULL get the
dropped column's number, although the same message says "mobile": null. Nothing is in the rejects.
In the control the dropped column has another name. Prints the number of rows that differ from the source's.
"""

import lib, sys, os

sys.path.append(os.path.dirname(lib.__file__) + "/connectors")
from lib import *
from lib_connectors import *

CASE = CASE or "plain"
k = Kafka()
c = Follower(k)
t = k.topic("people")
lsn = iter(range(100, 99999, 100))
other = "fax" if CONTROL else "phone"


def insert(i, **row):
    k.put(
        t,
        {"id": i},
        {
            "op": "c",
            "before": None,
            "after": {"id": i, "ver": 1, **row},
            "source": {"connector": "postgresql", "ts_ms": int(time.time() * 1000), "lsn": next(lsn)},
        },
    )


source = {i: f"mobile {i}" if i % 2 else None for i in range(1, 11)}
for i, mobile in source.items():
    insert(i, mobile=mobile, **{other: f"landline {i}"})
version = {"plain": None, "lsn": "__source_lsn", "own": "ver"}[CASE]
c.must(
    f"CREATE TABLE t (id INT PRIMARY KEY, mobile TEXT{f', {version} BIGINT NOT NULL' if version else ''}) WITH (kafka_topic = '{t}', kafka_brokers = '{k.boot}'"
    + (f", version_column = '{version}')" if version else ")")
)
c.copied("t", t)
if is_refusal(c.t("ALTER TABLE t RENAME mobile TO phone")):
    print(0)
    sys.exit()
time.sleep(3)
insert(0, phone="mobile 0")
read_again(c, "t", t)
rows = c.t("SELECT id, phone FROM t WHERE id > 0 ORDER BY id")
say("rejects:", c.rejects("t"))
print(sum(source[int(i)] != phone for i, phone in rows))
