"""No HTTP parameter is ignored, and a time that is finer than a microsecond is rounded in every format."""

import json

import numpy as np
import pyarrow as pa
import pytest

from support.harness import ARROW, arrow, ndjson


@pytest.mark.parametrize(
    ("method", "path", "name"),
    [
        ("GET", "/v1/subscribe?sql=SELECT+*+FROM+absent&since=5", "since"),
        ("POST", "/v1/sql?limit=5", "limit"),
        ("GET", "/v1/status?view=peaks", "view"),
        ("GET", "/metrics?verbose", "verbose"),
    ],
)
def test_an_unknown_parameter_is_refused_by_name(cluster, method, path, name):
    status, answer = cluster.request(method, path, "SELECT 1" if method == "POST" else None)
    assert status == 400 and name in json.loads(answer)["error"]


def test_nanoseconds_in_arrow_are_rounded_as_those_in_text_are(cluster):
    cluster.sql("CREATE TABLE binary_times (n INT, at TIMESTAMP); CREATE TABLE text_times (n INT, at TIMESTAMP)")
    nanos = [base + more for base in (-(10**9), 18 * 10**17) for more in (1, 499, 500, 501, 1500, 999_999_999)]
    times = np.array(nanos, dtype="datetime64[ns]")
    cluster.produce("binary_times", "p", 0, arrow(pa.table({"n": range(len(times)), "at": times})), ARROW)
    cluster.produce("text_times", "p", 0, ndjson({"n": n, "at": str(at)} for n, at in enumerate(times)))
    cluster.await_rows("SELECT count(*) FROM binary_times JOIN text_times USING (n, at)", [(len(times),)])
