"""What `skewproof load` saves, once it has succeeded, is what the file says. See journal/bug-load-and-paths.md."""

import subprocess
from pathlib import Path

import pyarrow as pa
import pyarrow.feather
import pyarrow.parquet
import pytest

from support.harness import BINARY, PATIENCE, Cluster


def load(cluster: Cluster, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
    command = [BINARY, "load", *arguments, "--cluster", cluster.directory / "cluster.json"]
    return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)


def test_a_table_gets_back_the_rows_that_it_has_lost_or_changed(cluster: Cluster, tmp_path: Path) -> None:
    cluster.sql("CREATE TABLE owners (id INT PRIMARY KEY, team TEXT)")
    (tmp_path / "a.csv").write_text("id,team\n1,search\n2,ads\n")
    for edit in "TRUNCATE owners", "UPDATE owners SET team = 'oops'", "TRUNCATE owners", "SELECT 1":
        cluster.sql(edit)
        assert "saved 2 records" in load(cluster, "owners", tmp_path / "a.csv").stdout
        assert cluster.sql("SELECT * FROM owners ORDER BY id") == [(1, "search"), (2, "ads")]


def test_a_table_without_a_key_counts_a_file_once(cluster: Cluster, tmp_path: Path) -> None:
    cluster.sql("CREATE TABLE keyless (id INT)")
    (tmp_path / "a.csv").write_text("id\n1\n2\n")
    assert load(cluster, "keyless", tmp_path / "a.csv", tmp_path / "a.csv").returncode == 0
    assert cluster.sql("SELECT count(*) FROM keyless") == [(2,)]


@pytest.mark.parametrize("options", [("skip", "keep", "keep"), ("keep", "skip")], ids="_".join)
def test_no_record_counts_twice_whatever_becomes_of_empty_rows(
    cluster: Cluster, tmp_path: Path, options: tuple[str, ...]
) -> None:
    cluster.sql(f"CREATE STREAM {(name := '_'.join(options))} (id INT, v INT)")
    (tmp_path / "a.csv").write_text("id,v,other\n" + "".join(f"{id},1,x\n" + ",,\n" * (id < 5) for id in range(100)))
    for option in options:
        ran = load(cluster, name, tmp_path / "a.csv", "--empty-rows", option, "--unknown", "ignore")
        assert ran.returncode == 0, ran.stderr
    assert cluster.sql(f"SELECT count(*), count(id), sum(id) FROM {name}") == [(105, 100, sum(range(100)))]


@pytest.mark.parametrize("format", ["parquet", "feather"])
def test_an_extension_type_is_refused_as_over_http(cluster: Cluster, tmp_path: Path, format: str) -> None:
    cluster.sql(f"CREATE STREAM years_{format} (year INT)")
    field = pa.field("year", pa.int64(), metadata={"ARROW:extension:name": "example.years_since_1970"})
    write = pyarrow.parquet.write_table if format == "parquet" else pyarrow.feather.write_feather
    write(pa.table([[57]], schema=pa.schema([field])), tmp_path / f"a.{format}")
    ran = load(cluster, f"years_{format}", tmp_path / f"a.{format}")
    assert ran.returncode == 1 and "the extension type example.years_since_1970" in ran.stderr
    assert cluster.sql(f"SELECT * FROM years_{format}") == []
