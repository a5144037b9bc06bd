"""Draws expressions from Skewproof's own list of what it accepts, and compares the answers with PostgreSQL's."""
