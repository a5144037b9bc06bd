"""Runs a statement on both systems, and judges the two outcomes."""

from collections import namedtuple

from psycopg import pq

from support.harness import eventually

# Each cell is its text, or None for NULL. Rows are sorted by their texts.
Answer = namedtuple("Answer", "names types rows")
Failure = namedtuple("Failure", "code message")

AGREES, BOTH_FAIL, REFUSED, WRONG = "agrees", "both fail", "refused", "wrong"
FLOAT8, FLOAT8_ARRAY = 701, 1022


def run(connection, statement):
    result = connection.pgconn.exec_(statement.encode())
    if result.status == pq.ExecStatus.FATAL_ERROR:
        fields = (pq.DiagnosticField.SQLSTATE, pq.DiagnosticField.MESSAGE_PRIMARY)
        return Failure(*((result.error_field(field) or b"none").decode() for field in fields))
    columns = range(result.nfields)
    rows = [tuple(result.get_value(row, column) for column in columns) for row in range(result.ntuples)]
    rows = [tuple(cell if cell is None else cell.decode() for cell in row) for row in rows]
    return Answer([result.fname(c).decode() for c in columns], [result.ftype(c) for c in columns], sorted(rows, key=lambda row: [cell or "" for cell in row]))


def run_when_live(connection, query):
    """The same, but waits for a view that lags, as one may on a busy machine."""

    def attempt():
        outcome = run(connection, query)
        return None if isinstance(outcome, Failure) and "is lagging" in outcome.message else outcome

    return eventually(attempt)


def only_columns(answer, *columns):
    def of(items):
        return [items[column] for column in columns]

    return Answer(of(answer.names), of(answer.types), [tuple(of(row)) for row in answer.rows])


def is_refusal(failure):
    """Whether the error names something that we lack, which includes the limits in docs/using/sql.md."""
    return failure.code == "0A000" or "supported" in failure.message


def judge(ours, theirs):
    if isinstance(ours, Answer):
        return AGREES if ours == theirs else WRONG
    if isinstance(theirs, Failure) and ours.code == theirs.code:
        return BOTH_FAIL
    if is_refusal(ours):
        return REFUSED
    if isinstance(theirs, Answer):
        return WRONG
    # Of two errors in the data, or two in the statement, either may be met first. PostgreSQL reports
    # one error in the data, a stride of months, as a missing feature.
    kind = "22" if "cannot be binned" in theirs.message else theirs.code[:2]
    return BOTH_FAIL if ours.code[:2] == kind else WRONG
