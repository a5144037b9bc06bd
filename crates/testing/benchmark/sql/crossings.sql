-- Running totals over each item's prices stand in for the join: a bid meets the asks at or below it.
WITH orders AS (SELECT item_id, cents, 1 AS bid, 0 AS ask FROM bids
                UNION ALL SELECT item_id, cents, 0, 1 FROM asks),
     prices AS (SELECT item_id, cents, SUM(bid) AS bid_count, SUM(ask) AS ask_count FROM orders GROUP BY 1, 2),
     running AS (SELECT item_id, cents, bid_count,
                        SUM(ask_count) OVER below AS asks_met,
                        MIN(CASE WHEN ask_count > 0 THEN cents END) OVER below AS lowest_ask
                 FROM prices WINDOW below AS (PARTITION BY item_id ORDER BY cents))
SELECT item_id, MAX(cents - lowest_ask)::BIGINT AS widest, SUM(bid_count * asks_met) AS matches
FROM running
WHERE bid_count > 0 AND asks_met > 0
GROUP BY 1
