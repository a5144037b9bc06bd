"""Rates that 0.2.0 compiled, and that compiling their texts again does not mend."""

from support.harness import Cluster
from support.suspension import await_trimming

RATE = "SELECT value FROM rate({}, 'n', INTERVAL '{} seconds')"
# The first is now refused, since its window lacks the delay. The second may need records that have been trimmed.
BEYOND_RENEWAL = {"of_own_window": RATE.format("own_window", 60), "of_trimmed": RATE.format("trimmed", 5)}


def fill(cluster: Cluster) -> None:
    cluster.sql("CREATE STREAM chatter (k INT) WITH (retention = '1 second')")
    cluster.sql("CREATE STREAM old_name WITH (metrics = '5 minutes')")
    cluster.sql(f"CREATE MATERIALIZED VIEW rates AS {RATE.format('old_name', 300)}")
    cluster.sql(f"CREATE VIEW plain_rates AS {RATE.format('old_name', 300)}")
    cluster.sql("ALTER MATERIALIZED VIEW old_name RENAME TO samples; ALTER STREAM old_name_sent RENAME TO samples_sent")
    columns = "(ts TIMESTAMPTZ, name TEXT, labels JSONB, value FLOAT8)"
    cluster.sql(f"CREATE STREAM trimmed {columns} WITH (retention = '10 seconds')")
    cluster.sql("CREATE MATERIALIZED VIEW own_window AS SELECT * FROM samples WHERE ts >= now() - INTERVAL '60 seconds'")
    # Neither this nor the materialized view of the same text may keep the window of `samples` from being widened.
    cluster.sql(f"CREATE VIEW refused AS {BEYOND_RENEWAL['of_own_window']}")
    for name, query in BEYOND_RENEWAL.items():
        cluster.sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
    # A few records from the future would be kept.
    cluster.sql("INSERT INTO trimmed SELECT '2999-01-01', 'other', '{}', n FROM generate_series(1, 50000) AS n")
    await_trimming(cluster, "trimmed")
