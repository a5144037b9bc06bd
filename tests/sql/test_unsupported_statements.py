"""A valid statement of PostgreSQL that Skewproof lacks is refused by name, and a misspelt one is a syntax error."""

import pytest
from psycopg import errors

STATEMENTS = [
    ("COMMENT ON", "MATERIALIZED VIEW v IS $dbt$it's fine$dbt$"),
    ("COMMENT ON", "COLUMN t.k IS NULL"),
    ("VACUUM", "(ANALYZE, VERBOSE) t"),
    ("DO", "$$ BEGIN NULL; END $$"),
    ("CHECKPOINT", ""),
    ("REINDEX", "TABLE t"),
    ("LOCK", "t IN SHARE MODE"),
    ("GRANT", "SELECT ON t TO PUBLIC"),
    ("SET CONSTRAINTS", "ALL DEFERRED"),
    ("COMMIT PREPARED", "'one'"),
    ("CREATE UNIQUE INDEX", "ON t (k)"),
    ("CREATE UNLOGGED", "TABLE t (k INT)"),
    ("CREATE PUBLICATION", "p FOR ALL TABLES"),
    ("ALTER SYSTEM", "SET work_mem = '1GB'"),
    ("DROP OWNED", "BY ann"),
]


@pytest.mark.parametrize(("name", "rest"), STATEMENTS)
def test_it_is_refused_by_name(cluster, name, rest):
    with pytest.raises(errors.FeatureNotSupported, match=f"^{name} is not supported"):
        cluster.sql(f"{name.lower()} {rest}")


@pytest.mark.parametrize("statement", ["CREATE TABEL t (k INT)", "COMMENT t", "SELEC 1"])
def test_a_misspelt_statement_is_a_syntax_error(cluster, statement):
    with pytest.raises(errors.SyntaxError):
        cluster.sql(statement)


@pytest.mark.parametrize(
    ("statement", "name"),
    [
        ("CREATE MATERIALIZED VIEW v AS SELECT k FROM t WITH DATA", "DATA after a view's query"),
        ("CREATE MATERIALIZED VIEW v AS SELECT k FROM t GROUP BY k WITH NO DATA", "DATA after a view's query"),
        ("CREATE VIEW v AS SELECT k FROM t WHERE k > 0 WITH LOCAL CHECK OPTION", "WITH CHECK OPTION"),
        ("CREATE TABLE z (LIKE t INCLUDING ALL)", "LIKE"),
    ],
)
def test_a_clause_that_the_parser_lacks_is_refused_by_name(cluster, statement, name):
    with pytest.raises(errors.FeatureNotSupported, match=name):
        cluster.sql(statement)
