#!/usr/bin/env python3
"""Rewrites the expected results of case files with PostgreSQL's own.

Usage: record.py scalars.txt views.txt
psql finds the server through PGHOST, PGPORT and PGUSER. It must use the C locale; nothing is left in it.
"""
import pathlib
import subprocess
import sys

HERE = pathlib.Path(__file__).parent
PROBE = r"""
CREATE FUNCTION pg_temp.probe(query text) RETURNS text LANGUAGE plpgsql AS $body$
DECLARE types text; cells text; answer text;
BEGIN
    EXECUTE 'CREATE TEMP TABLE result AS ' || query;
    SELECT string_agg(atttypid::regtype::text, ', ' ORDER BY attnum),
           string_agg(format('CASE WHEN %1$I IS NULL THEN ''NULL'' ELSE concat(%1$I) END', attname), ', ' ORDER BY attnum)
      INTO types, cells FROM pg_attribute WHERE attrelid = 'result'::regclass AND attnum > 0;
    EXECUTE format('SELECT string_agg(line, '' '' ORDER BY line) FROM (SELECT ''('' || concat_ws('', '', %s) || '')'' AS line FROM result) lines', cells)
      INTO answer;
    DROP TABLE result;
    RETURN replace(types, ' without time zone', '') || ':' || coalesce(' ' || answer, '');
EXCEPTION WHEN OTHERS THEN RETURN 'error ' || SQLSTATE;
END $body$;
"""


def record(path):
    lines = [line if line.startswith("#") else line.split(" => ")[0] for line in path.read_text().splitlines()]
    cases = [line for line in lines if line and not line.startswith("#")]
    queries = [case if case.startswith("SELECT") else f"SELECT {case} AS v FROM one" for case in cases]
    schema = (HERE / "schema.sql").read_text().replace("STREAM", "TEMP TABLE").replace("MATERIALIZED", "TEMP")
    script = schema + (HERE / "data.sql").read_text() + PROBE
    script += "".join(f"SELECT pg_temp.probe($query${query}$query$);\n" for query in queries)
    psql = subprocess.run(["psql", "-qAtX", "-v", "ON_ERROR_STOP=1"], input=script, text=True, stdout=subprocess.PIPE, check=True)
    answers = dict(zip(cases, psql.stdout.splitlines(), strict=True))
    path.write_text("".join(f"{line} => {answers[line]}\n" if line in answers else f"{line}\n" for line in lines))


for argument in sys.argv[1:]:
    record(pathlib.Path(argument))
