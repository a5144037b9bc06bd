"""Random streams, views and reads, in the SQL that both Skewproof and DuckDB understand."""
