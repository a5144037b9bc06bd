-- A many-to-many join with a condition across its streams, so no aggregate can be pushed below it.

CREATE STREAM bids (ts BIGINT NOT NULL, item_id BIGINT NOT NULL, cents INT NOT NULL);

CREATE STREAM asks (ts BIGINT NOT NULL, item_id BIGINT NOT NULL, cents INT NOT NULL);

CREATE MATERIALIZED VIEW crossings AS
SELECT b.item_id, MAX(b.cents - a.cents) AS widest, COUNT(*) AS matches
FROM bids b
JOIN asks a ON a.item_id = b.item_id
WHERE b.cents >= a.cents
GROUP BY b.item_id;
