-- TPC-H's Q3 and Q5 with their validation parameters, on the columns that they read.
-- ORDER BY and LIMIT belong to the reader of a view, so every group is maintained.

CREATE STREAM region (r_regionkey BIGINT, r_name TEXT);
CREATE STREAM nation (n_nationkey BIGINT, n_name TEXT, n_regionkey BIGINT);
CREATE STREAM supplier (s_suppkey BIGINT, s_nationkey BIGINT);
CREATE STREAM customer (c_custkey BIGINT, c_nationkey BIGINT, c_mktsegment TEXT);
CREATE STREAM orders (o_orderkey BIGINT, o_custkey BIGINT, o_orderdate DATE, o_shippriority INT);
CREATE STREAM lineitem (
    l_orderkey BIGINT, l_suppkey BIGINT, l_extendedprice DECIMAL(15,2), l_discount DECIMAL(15,2), l_shipdate DATE
);

CREATE MATERIALIZED VIEW q3 AS
SELECT l_orderkey, o_orderdate, o_shippriority, SUM(l_extendedprice * (1 - l_discount)) AS revenue
FROM customer, orders, lineitem
WHERE c_mktsegment = 'BUILDING' AND c_custkey = o_custkey AND l_orderkey = o_orderkey
  AND o_orderdate < DATE '1995-03-15' AND l_shipdate > DATE '1995-03-15'
GROUP BY l_orderkey, o_orderdate, o_shippriority;

CREATE MATERIALIZED VIEW q5 AS
SELECT n_name, SUM(l_extendedprice * (1 - l_discount)) AS revenue
FROM customer, orders, lineitem, supplier, nation, region
WHERE c_custkey = o_custkey AND l_orderkey = o_orderkey AND l_suppkey = s_suppkey
  AND c_nationkey = s_nationkey AND s_nationkey = n_nationkey AND n_regionkey = r_regionkey
  AND r_name = 'ASIA' AND o_orderdate >= DATE '1994-01-01' AND o_orderdate < DATE '1995-01-01'
GROUP BY n_name;
