"""The reads of one string share a version, if the session's default says so. See journal/bug-default-isolation.md."""

from concurrent.futures import ThreadPoolExecutor

COUNT = "SELECT * FROM v"


def first_and_last(connection, middle):
    cursor = connection.execute(f"{COUNT}; {middle}; {COUNT}")
    (first,) = cursor.fetchone()
    cursor.nextset()
    cursor.nextset()
    return first, cursor.fetchone()[0]


def test_the_reads_of_one_string_share_a_version_until_it_writes_or_ends(cluster):
    cluster.sql("CREATE STREAM s (k INT); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s")
    with cluster.connect() as connection, ThreadPoolExecutor(1) as pool:
        connection.execute("SET default_transaction_isolation = 'repeatable read'")
        writing = pool.submit(lambda: [cluster.sql("INSERT INTO s VALUES (1)") for _ in range(50)])
        while not writing.done():
            first, last = first_and_last(connection, "SELECT count(*) FROM generate_series(1, 100000)")
            assert first == last
        writing.result()
        assert first_and_last(connection, "INSERT INTO s VALUES (1)") == (50, 51)
