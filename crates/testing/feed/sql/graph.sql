-- A cyclic join: the directed triangles through each vertex.

CREATE STREAM edges (ts BIGINT NOT NULL, tail BIGINT NOT NULL, head BIGINT NOT NULL);

CREATE MATERIALIZED VIEW triangles AS
SELECT a.tail AS vertex, COUNT(*) AS matches
FROM edges a
JOIN edges b ON b.tail = a.head
JOIN edges c ON c.tail = b.head AND c.head = a.tail
GROUP BY a.tail;
