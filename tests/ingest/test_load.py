"""`skewproof load` saves each record of a file once."""

import gzip
import json
import subprocess
from datetime import UTC, datetime

import pyarrow as pa
import pyarrow.csv
import pyarrow.feather
import pyarrow.parquet
import pytest

from support.harness import BINARY, PATIENCE, Cluster, arrow, eventually, ndjson

COUNT = 20_000
NOTE = 'a "b",\n]}' + "x" * 1000
TABLE = pa.table({"n": range(COUNT), "note": [NOTE] * COUNT})
WRITERS = {
    "a.csv": lambda path: pyarrow.csv.write_csv(TABLE, path),
    "a.tsv": lambda path: pyarrow.csv.write_csv(TABLE, path, pyarrow.csv.WriteOptions(delimiter="\t")),
    "a.json.gz": lambda path: path.write_bytes(gzip.compress(json.dumps(TABLE.to_pylist(), indent=1).encode())),
    "a.jsonl.zst": lambda path: path.write_bytes(pa.compress(ndjson(TABLE.to_pylist()), "zstd", asbytes=True)),
    "a.parquet": lambda path: pyarrow.parquet.write_table(TABLE, path),
    "a.feather": lambda path: pyarrow.feather.write_feather(TABLE, path),
    "a.arrows": lambda path: path.write_bytes(arrow(TABLE)),
}


def command(cluster, *arguments):
    return [BINARY, "load", *arguments, "--cluster", cluster.directory / "cluster.json"]


def load(cluster, *arguments):
    return subprocess.run(command(cluster, *arguments), capture_output=True, text=True, timeout=PATIENCE)


def create(cluster, name):
    cluster.sql(f"CREATE STREAM {name} (n INT, note TEXT)")
    cluster.sql(f"CREATE MATERIALIZED VIEW {name}_total AS SELECT count(*), sum(n), min(note), max(note) FROM {name}")
    return f"SELECT * FROM {name}_total"


@pytest.mark.parametrize("file", WRITERS)
def test_a_file_that_is_larger_than_a_body_counts_once_under_any_name(cluster, tmp_path, file):
    total = create(cluster, name := file.replace(".", "_"))
    WRITERS[file](tmp_path / file)
    (tmp_path / f"copy-{file}").hardlink_to(tmp_path / file)
    ran = load(cluster, name, tmp_path / file, tmp_path / f"copy-{file}")
    assert ran.returncode == 0, ran.stderr
    assert f"saved {COUNT} records, and 0 were" in ran.stdout and f"saved 0 records, and {COUNT} were" in ran.stdout
    assert cluster.sql(total) == [(COUNT, sum(range(COUNT)), NOTE, NOTE)]


def test_a_bad_row_is_named_and_saves_nothing_so_the_corrected_file_counts_once(cluster, tmp_path):
    total, file = create(cluster, "corrected"), tmp_path / "a.txt"
    good = "n;other\n" + f"1;{'x' * 1000}\n" * 5000
    arguments = ["corrected", file, "--format", "csv", "--delimiter", ";", "--unknown", "ignore"]
    file.write_text(good + "one;\n")
    ran = load(cluster, *arguments)
    assert ran.returncode == 1 and 'nothing was saved: row 5001, column "n"' in ran.stderr
    file.write_text(good + "1;\n")
    assert load(cluster, *arguments).returncode == 0
    assert cluster.sql(total) == [(5001, 5001, None, None)]


def test_short_lines_for_wide_rows_are_sent_in_smaller_pieces_and_in_order(cluster, tmp_path):
    cluster.sql("CREATE TABLE wide (id INT PRIMARY KEY, n INT, padded CHAR(200))")
    (tmp_path / "a.csv").write_text("id,n\n" + "".join(f"1,{n}\n" for n in range(200_000)))
    ran = load(cluster, "wide", tmp_path / "a.csv")
    assert cluster.sql("SELECT id, n FROM wide") == [(1, 199_999)], ran.stderr


def test_a_load_that_is_killed_with_its_cluster_is_finished_by_the_next(tmp_path):
    count, file = 3_000_000, tmp_path / "a.csv"
    pyarrow.csv.write_csv(pa.table({"n": range(count)}), file)
    with Cluster(tmp_path / "up", workers=1) as cluster:
        total = create(cluster, "s")
        with subprocess.Popen(command(cluster, "s", file)) as first:
            try:
                eventually(lambda: cluster.sql(total)[0][0])
                cluster.crash()
            finally:
                first.kill()
        cluster.start()
        assert load(cluster, "s", file).returncode == 0
        assert cluster.sql(total) == [(count, sum(range(count)), None, None)]


def test_a_second_stream_in_a_file_is_not_left_out(cluster, tmp_path):
    total = create(cluster, "doubled")
    (tmp_path / "a.arrows").write_bytes(2 * arrow(TABLE.slice(0, 1)))
    assert "bytes follow" in load(cluster, "doubled", tmp_path / "a.arrows").stderr
    assert cluster.sql(total)[0][0] == 0


def test_sparks_last_day_is_loaded_as_it_is(cluster, tmp_path):
    last = datetime(9999, 12, 31, tzinfo=UTC)
    cluster.sql("CREATE TABLE valid (until TIMESTAMPTZ)")
    pyarrow.parquet.write_table(pa.table({"until": [last]}), tmp_path / "a.parquet", flavor="spark", store_schema=False)
    assert load(cluster, "valid", tmp_path / "a.parquet").returncode == 0
    assert cluster.sql("SELECT * FROM valid") == [(last,)]


def test_a_dump_is_refused_rather_than_loaded_with_its_escapes(cluster, tmp_path):
    total, file = create(cluster, "dumped"), tmp_path / "a.tsv"
    file.write_text("n\tnote\n1\ta\n2\t\\N\n")
    ran = load(cluster, "dumped", file)
    assert ran.returncode == 1 and 'row 2, column "note"' in ran.stderr and "COPY" in ran.stderr
    assert cluster.sql(total) == [(0, None, None, None)]
