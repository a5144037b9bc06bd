"""Random views in which outer joins, subqueries, set operations and rankings nest give PostgreSQL's answers.

Each seed draws a few views. Half are created before there are any rows. All are compared after every
change of the relations, while their plans keep changing.

SKEWPROOF_NESTED_SEEDS=100-300 runs other seeds.
"""

import os
import random

import pytest

from support.differential.compare import Answer, run, run_when_live
from support.drawn.nested import DEFINITIONS, IDS, draw_query, draw_row
from support.harness import Cluster, patiently
from support.postgres import Postgres

SEEDS = range(*map(int, os.environ.get("SKEWPROOF_NESTED_SEEDS", "0-2").split("-")))
CONSTRUCTS = [1, 1, 2, 2, 3, 4]
CHANGES = 5


@pytest.fixture(scope="module")
def systems(tmp_path_factory):
    flags = ["--routers", 2, "--no-restart", "--shuffle-plans-ms", 4000, "--suspend-after-ms", 600_000]
    with Cluster(tmp_path_factory.mktemp("nested"), *flags, workers=3) as cluster, Postgres() as postgres:
        with cluster.connect() as ours, postgres.connect() as theirs:
            yield ours, theirs


@pytest.fixture
def relations(systems):
    ours, theirs = systems
    kinds = {name: "STREAM" if name == "c" else "TABLE" for name in DEFINITIONS}
    for name, definition in DEFINITIONS.items():
        ours.execute(f"CREATE {kinds[name]} {name} {definition}")
        theirs.execute(f"CREATE TABLE {name} {definition}")
    yield systems
    for name in DEFINITIONS:
        ours.execute(f"DROP {kinds[name]} {name} CASCADE")
        theirs.execute(f"DROP TABLE {name}")


def change(rng, ours, theirs):
    for table in "ab":
        keys = rng.sample(range(IDS), rng.randint(1, 5))
        put = f"INSERT INTO {table} VALUES {', '.join(draw_row(rng, table, key) for key in keys)}"
        delete = f"DELETE FROM {table} WHERE " + rng.choice([f"id = {rng.randrange(IDS)}"] * 4 + ["k IS NULL", "id >= 0"])
        # If only the second is refused, the first puts the same rows again.
        patiently(lambda: ours.execute(f"{put}; {delete}"))
        theirs.execute(f"DELETE FROM {table} WHERE id = ANY (ARRAY{keys}); {put}; {delete}")
    append = f"INSERT INTO c VALUES {', '.join(draw_row(rng, 'c') for _ in range(2))}"
    patiently(lambda: ours.execute(append))
    theirs.execute(append)


def draw_view(rng, constructs, theirs):
    """PostgreSQL refuses a few, such as a full join whose only equality has become a constant."""
    while True:
        query = draw_query(rng, constructs)
        if query.count("SELECT") + query.count("JOIN") > 1 and isinstance(run(theirs, query), Answer):
            return query


@pytest.mark.parametrize("seed", SEEDS)
def test_views_agree_with_postgresql_while_rows_change(relations, seed):
    (ours, theirs), rng, views = relations, random.Random(seed), {}
    for step in range(CHANGES + 1):
        for constructs in {0: CONSTRUCTS[::2], 2: CONSTRUCTS[1::2]}.get(step, []):
            name, query = f"v{len(views)}", draw_view(rng, constructs, theirs)
            assert isinstance(created := run(ours, f"CREATE MATERIALIZED VIEW {name} AS {query}"), Answer), (created, query)
            views[name] = query
        for name, query in views.items():
            assert run_when_live(ours, f"SELECT * FROM {name}") == run(theirs, query), query
        if step < CHANGES:
            change(rng, ours, theirs)
