"""The tables of TPC-H."""

MONEY = "DECIMAL(15,2)"
TABLES = {
    "region": "r_regionkey INT, r_name TEXT, r_comment TEXT",
    "nation": "n_nationkey INT, n_name TEXT, n_regionkey INT, n_comment TEXT",
    "supplier": f"""s_suppkey BIGINT, s_name TEXT, s_address TEXT, s_nationkey INT, s_phone TEXT,
        s_acctbal {MONEY}, s_comment TEXT""",
    "lineitem": f"""l_orderkey BIGINT, l_partkey BIGINT, l_suppkey BIGINT, l_linenumber INT,
        l_quantity {MONEY}, l_extendedprice {MONEY}, l_discount {MONEY}, l_tax {MONEY},
        l_returnflag TEXT, l_linestatus TEXT, l_shipdate DATE, l_commitdate DATE,
        l_receiptdate DATE, l_shipinstruct TEXT, l_shipmode TEXT, l_comment TEXT""",
    "customer": f"""c_custkey BIGINT, c_name TEXT, c_address TEXT, c_nationkey INT, c_phone TEXT,
        c_acctbal {MONEY}, c_mktsegment TEXT, c_comment TEXT""",
    "orders": f"""o_orderkey BIGINT, o_custkey BIGINT, o_orderstatus TEXT, o_totalprice {MONEY},
        o_orderdate DATE, o_orderpriority TEXT, o_clerk TEXT, o_shippriority INT, o_comment TEXT""",
}
