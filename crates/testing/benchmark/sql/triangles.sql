WITH e AS (SELECT tail, head, COUNT(*) AS n FROM edges GROUP BY 1, 2),
     paths AS (SELECT a.tail, b.head, a.n * b.n AS n FROM e a JOIN e b ON b.tail = a.head)
SELECT p.tail AS vertex, SUM(p.n * c.n) AS matches
FROM e c
JOIN paths p ON p.head = c.tail AND p.tail = c.head
GROUP BY 1
