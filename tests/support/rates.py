"""Asks for the increase of one made-up series."""

from support.harness import Cluster


def increase(cluster: Cluster, samples: str) -> float:
    """Over 400 s, of samples whose times are given in seconds from the interval's end."""
    [(value,)] = cluster.sql(f"""WITH samples AS (SELECT now() + (at - 9) * INTERVAL '1 second' AS ts, 'n' AS name,
        '{{}}'::jsonb AS labels, value::float8 FROM (VALUES {samples}) AS it (at, value))
        SELECT value FROM increase(samples, 'n', INTERVAL '400 seconds')""")
    return float(value)
