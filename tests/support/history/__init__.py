"""Records what real clients send and get back, and checks the record against each promise.

It uses only HTTP, PostgreSQL's protocol and stock clients, and shares no code with the engine.
See docs/using/guarantees.md.
"""
