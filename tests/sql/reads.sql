-- Reads over the tables of `drawn/relations.py` that must give PostgreSQL's rows, in its order if there is an
-- ORDER BY at the end, with its names and types; or else its SQLSTATE. There is one on each line.

-- An expression means the same whatever is around it.
SELECT round(2.5::float8) FROM few WHERE k IN (SELECT k FROM few)
SELECT count(*) FROM many a JOIN many b USING (k) WHERE a.t >= '2027-01-02T11:00:00+02:00'
SELECT t - lag(t, 1, '2027-01-01 09:59:57.111') OVER (ORDER BY t) FROM many
SELECT extract(epoch FROM t - lag(t, 1, '2027-01-01 09:59:57.111') OVER (ORDER BY t)) FROM many
SELECT k, max(f), min(f) FROM (SELECT * FROM many ORDER BY n LIMIT 99) x GROUP BY k ORDER BY 1
WITH x AS (SELECT * FROM many) SELECT k, max(f), min(f) FROM x GROUP BY k ORDER BY 1
SELECT max(f), min(f) FROM (VALUES (0.99::float8), ('NaN'), (0.01)) v(f)
SELECT max(f), min(-f) FROM (VALUES ('-Infinity'::float8)) v(f)
SELECT count(DISTINCT f), sum(DISTINCT f + 1) FROM (VALUES (0::float8), ('-0')) v(f)
SELECT (SELECT f::text) FROM (VALUES (0::float8), ('-0'), (0)) v(f)
SELECT (SELECT x::text) FROM (VALUES (INTERVAL '1 day'), ('24 hours')) v(x)

-- Comparisons do not associate, and other syntax errors.
SELECT 1 = 1 = true
SELECT 1 < 2 <> true
SELECT 1 IS DISTINCT FROM 2 IS NULL
SELECT (1 = 1) = true, true = (1 < 2), 1 = 1 IS NULL, 1 IS NULL = false, 1 IS NULL IS NULL, 1 = ANY (ARRAY[1]) = true
SELECT k NOT NULL FROM few
SELECT E'it''s \'

-- What clients use in their queries of the catalogs.
SELECT parse_ident(' Ab$1 . "c""D.".é '), parse_ident('x')
SELECT parse_ident('a..b')
SELECT parse_ident('""')
SELECT parse_ident('a b')
SELECT parse_ident('1a')
SELECT ARRAY[1] || ARRAY[NULL, 2], NULL::int[] || ARRAY[1], ARRAY['a'] || NULL::text[], NULL::int[] || NULL::int[]
SELECT format_type(1700, 655366), format_type(1114, -1), format_type(1007, NULL), format_type(1043, 14), format_type(NULL, 1), format_type(1, -1)
SELECT pg_size_pretty(n) FROM unnest(ARRAY[0, 10239, 10240, 20971008, -15000000000, 9223372036854775807]) n
SELECT 'few'::regclass::text, 'PUBLIC."few"'::regclass::text, 'int4'::regtype::text, to_regclass('nothing') IS NULL
SELECT 'nothing'::regclass::text
SELECT attname::text, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'few'::regclass AND attnum > 0 ORDER BY attnum

-- Functions that return sets.
SELECT * FROM generate_series(4, 4) WITH ORDINALITY
SELECT * FROM generate_series(5, 1, -2) WITH ORDINALITY AS g(x, i)
SELECT g FROM generate_series(2147483646, 2147483647) g
SELECT generate_series(1, 3000000000) LIMIT 2
SELECT * FROM generate_series(1, NULL)
SELECT * FROM generate_series(1, 2, 0)
SELECT * FROM generate_series(0.5, 2, 0.5)
SELECT * FROM generate_series(1::float8, 2)
SELECT g FROM generate_series('2027-01-01T10:00:00Z', '2027-01-01T12:00:00+01', INTERVAL '20 minutes') g
SELECT g FROM generate_series(TIMESTAMP '2027-01-31', '2027-04-30', '1 month') g
SELECT g FROM generate_series(DATE '2027-01-01', DATE '2027-01-02', INTERVAL '12 hours') g
SELECT g, count(t) FROM generate_series('2027-01-01T10:00:00Z'::timestamptz, '2027-01-01T12:00:00Z', '1 hour') g LEFT JOIN many ON t = g GROUP BY 1 ORDER BY 1
SELECT generate_series(1, 3), generate_series(1, 2) * 10
SELECT k, generate_series(1, k) FROM few
SELECT k FROM few ORDER BY generate_series(1, 3), k
SELECT count(*), generate_series(1, 2) FROM few
SELECT k FROM few WHERE generate_series(1, 2) = 1
SELECT CASE WHEN k > 0 THEN generate_series(1, 2) END FROM few
SELECT * FROM unnest(ARRAY[7, NULL, 9]) WITH ORDINALITY u
SELECT * FROM unnest(ARRAY[1, 2], ARRAY['a']) u(x, y)
SELECT unnest(array_agg(k ORDER BY k DESC)) FROM few
SELECT generate_subscripts(ARRAY['a', 'b'], 1)
SELECT * FROM lower('A') WITH ORDINALITY
SELECT x FROM few, abs(k) x

-- Subqueries.
SELECT (SELECT k FROM many)
SELECT (SELECT k, n FROM many)
SELECT CASE WHEN k > 100 THEN (SELECT k FROM many) END FROM few
SELECT (SELECT k FROM none), EXISTS (SELECT FROM none), NOT EXISTS (SELECT 1), (SELECT 1 AS one)
SELECT NULL::int IN (SELECT k FROM none), NULL::int IN (SELECT 1), 5 NOT IN (SELECT NULL::int)
SELECT '1' IN (SELECT k FROM many), 1.0 IN (SELECT k FROM many), 0.25 = ANY (SELECT f FROM many)
SELECT 1 IN (SELECT s FROM many)
SELECT ARRAY(SELECT n FROM many m WHERE m.k = few.k ORDER BY n) FROM few
SELECT k, (SELECT count(*) FROM many m WHERE m.k = few.k) FROM few GROUP BY k
SELECT k, (SELECT count(*) FROM many m WHERE m.k = few.n) FROM few GROUP BY k
SELECT k + 1 FROM many GROUP BY k + 1 HAVING k + 1 IN (SELECT n FROM few) OR count(*) IN (SELECT n FROM few)
SELECT (SELECT max(n) FROM few WHERE few.k = m.k), count(*) FROM many m GROUP BY (SELECT max(n) FROM few WHERE few.k = m.k)
SELECT sum((SELECT count(*) FROM few WHERE few.k = m.k)) FROM many m
SELECT * FROM few a, (SELECT a.k) b
SELECT * FROM few a RIGHT JOIN LATERAL (SELECT a.k) b ON true
SELECT k FROM few WHERE n <> 0 AND 6 / n > 1 AND k IN (SELECT k FROM many)

-- WITH.
WITH a(x) AS (SELECT k FROM few), b AS (SELECT x + 1 AS x FROM a) SELECT * FROM a JOIN b USING (x)
WITH few AS (SELECT k + 1 AS k FROM few) SELECT * FROM few
WITH a AS (SELECT 1 AS x) SELECT (WITH a AS (SELECT x + 1 AS x FROM a) SELECT x FROM a), x FROM a
SELECT (WITH a AS (SELECT k AS x) SELECT (SELECT max(x) FROM a, many) FROM many LIMIT 1) FROM few
WITH unused AS (SELECT nothing FROM few) SELECT 1
WITH a AS (SELECT 1), a AS (SELECT 2) SELECT 1

-- Joins.
SELECT * FROM many NATURAL JOIN few
SELECT * FROM many FULL JOIN few USING (k, s)
SELECT * FROM (SELECT k::bigint FROM many) a RIGHT JOIN few USING (k)
SELECT * FROM few a CROSS JOIN few b WHERE a.k = 1 AND b.k = a.k
SELECT a.k, c.n FROM many a, few b, many c WHERE a.k = c.k AND b.n = c.n
SELECT j.* FROM (few JOIN many USING (k, n, f, s, d, t)) j
SELECT x FROM few LEFT JOIN (SELECT k, 1 AS x FROM none) n USING (k)
SELECT k FROM few a JOIN few b ON true
SELECT 1 FROM few, few
SELECT 1 FROM few a JOIN few b USING (nothing)
SELECT 1 FROM few a, few b JOIN few c ON a.k = c.k
SELECT public.few.k FROM public.few

-- Set operations and VALUES.
SELECT NULL UNION ALL SELECT 1
SELECT '2' UNION SELECT 1 ORDER BY 1
SELECT k FROM few UNION SELECT f FROM few
SELECT k FROM many EXCEPT ALL SELECT k FROM few INTERSECT ALL SELECT n FROM many
SELECT 1 AS a UNION ALL SELECT 1 UNION SELECT 2 UNION ALL SELECT 2 ORDER BY a DESC
SELECT 1 UNION SELECT 1, 2
SELECT k FROM few UNION SELECT s FROM few
VALUES (2, 'a'), (1, NULL) ORDER BY column1
(SELECT k FROM few) ORDER BY k DESC

-- Grouping.
SELECT count(*), sum(k), max(s), bool_and(k > 0), string_agg(s, ','), array_agg(k) FROM none
SELECT 1 FROM none HAVING true
SELECT 123 FROM few ORDER BY max(k)
SELECT k FROM none GROUP BY k
SELECT k AS n FROM few GROUP BY n
SELECT bool_or(k > 1), every(k > -5), sum(DISTINCT k), avg(DISTINCT k::float8) FROM many
SELECT string_agg(s, k::text ORDER BY k, s), array_agg(DISTINCT k), array_agg(s ORDER BY s DESC) FROM many
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY s), percentile_cont(0.3) WITHIN GROUP (ORDER BY k DESC) FROM many
SELECT percentile_disc(0) WITHIN GROUP (ORDER BY k), percentile_cont(1) WITHIN GROUP (ORDER BY k) FROM many
SELECT percentile_disc(2) WITHIN GROUP (ORDER BY k) FROM many
SELECT variance(x), var_pop(x), stddev(x), stddev_pop(x), var_samp(x) FILTER (WHERE x = 1) FROM (VALUES (1::float8), (2.5), (7)) v(x)
SELECT variance(f) FROM (VALUES (1::float8), ('Infinity')) v(f)
SELECT s, variance(k), var_pop(d), stddev(d), stddev_pop(n), stddev(k * 123456789012), stddev(d / 7000) FROM many GROUP BY s
SELECT n, variance(g * g), stddev(g * 7919), stddev_pop(1.0 / g) FROM generate_series(1, 40) n, generate_series(1, n) g GROUP BY n
SELECT sum(x), avg(x) FROM (VALUES (1.5), (2.25), (1e40)) v(x)
SELECT max(count(*)) FROM few
SELECT k FROM few WHERE count(*) > 1
SELECT count(*) FROM few GROUP BY 1
SELECT DISTINCT k FROM few ORDER BY n
SELECT DISTINCT ON (k) k, n FROM many ORDER BY n
SELECT DISTINCT ON (k) k, n FROM many ORDER BY k, n DESC
SELECT k FROM few ORDER BY 'a'
SELECT k FROM few GROUP BY 'a'
SELECT k FROM few ORDER BY -1

-- Windows.
SELECT k, sum(count(*)) OVER (ORDER BY k), rank() OVER (ORDER BY count(*) DESC) FROM many GROUP BY k ORDER BY k
SELECT k, percent_rank() OVER w, cume_dist() OVER w, count(*) OVER (w RANGE CURRENT ROW) FROM many WINDOW w AS (ORDER BY k)
SELECT k, array_agg(k) OVER (ORDER BY k), string_agg(k::text, '-') OVER (ORDER BY k ROWS 1 PRECEDING) FROM few
SELECT x, count(*) OVER (ORDER BY x RANGE BETWEEN 5 PRECEDING AND 5 FOLLOWING) FROM (VALUES (9223372036854775807), (1)) v(x)
SELECT * FROM (SELECT k, row_number() OVER (ORDER BY k) AS r FROM many) x WHERE k = 1
SELECT ntile(0) OVER () FROM few
SELECT rank() FROM few
SELECT k FROM few WHERE rank() OVER () = 1
SELECT sum(k) OVER (ROWS BETWEEN 1 FOLLOWING AND CURRENT ROW) FROM few
SELECT sum(k) OVER (ROWS -1 PRECEDING) FROM few
SELECT sum(k) OVER nothing FROM few
SELECT k, sum(n) OVER () FROM few GROUP BY k

-- Limits.
SELECT g FROM generate_series(1, 5000) g ORDER BY g % 100 DESC, g LIMIT 3 OFFSET 2
SELECT * FROM (SELECT k FROM many ORDER BY k LIMIT 4) x WHERE k > 0
SELECT * FROM (SELECT k FROM many ORDER BY k LIMIT 6) x ORDER BY k DESC LIMIT 2
SELECT k FROM few ORDER BY k LIMIT NULL OFFSET 1
SELECT k FROM few LIMIT -1
SELECT k FROM few WHERE (k, n) < ANY (SELECT k, n FROM many) ORDER BY k
