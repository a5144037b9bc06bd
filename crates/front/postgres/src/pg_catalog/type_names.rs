//! The names of PostgreSQL's built-in types, for `format_type` and `regtype`.
//!
//! Their ids are the same in every PostgreSQL, so clients ask about types that no column here has.

use skewproof_query::SqlError;

/// Each type's id, the id of its array or else 0, and its name in `pg_type`.
#[rustfmt::skip]
const BUILT_IN: &[(i64, i64, &str)] = &[
    (16, 1000, "bool"), (17, 1001, "bytea"), (18, 1002, "char"), (19, 1003, "name"),
    (20, 1016, "int8"), (21, 1005, "int2"), (22, 1006, "int2vector"), (23, 1007, "int4"),
    (24, 1008, "regproc"), (25, 1009, "text"), (26, 1028, "oid"), (27, 1010, "tid"),
    (28, 1011, "xid"), (29, 1012, "cid"), (30, 1013, "oidvector"), (32, 0, "pg_ddl_command"),
    (71, 210, "pg_type"), (75, 270, "pg_attribute"), (81, 272, "pg_proc"), (83, 273, "pg_class"),
    (114, 199, "json"), (142, 143, "xml"), (194, 0, "pg_node_tree"), (269, 0, "table_am_handler"),
    (325, 0, "index_am_handler"), (600, 1017, "point"), (601, 1018, "lseg"), (602, 1019, "path"),
    (603, 1020, "box"), (604, 1027, "polygon"), (628, 629, "line"), (650, 651, "cidr"),
    (700, 1021, "float4"), (701, 1022, "float8"), (705, 0, "unknown"), (718, 719, "circle"),
    (774, 775, "macaddr8"), (790, 791, "money"), (829, 1040, "macaddr"), (869, 1041, "inet"),
    (1033, 1034, "aclitem"), (1042, 1014, "bpchar"), (1043, 1015, "varchar"), (1082, 1182, "date"),
    (1083, 1183, "time"), (1114, 1115, "timestamp"), (1184, 1185, "timestamptz"),
    (1186, 1187, "interval"), (1248, 0, "pg_database"), (1266, 1270, "timetz"), (1560, 1561, "bit"),
    (1562, 1563, "varbit"), (1700, 1231, "numeric"), (1790, 2201, "refcursor"),
    (2202, 2207, "regprocedure"), (2203, 2208, "regoper"), (2204, 2209, "regoperator"),
    (2205, 2210, "regclass"), (2206, 2211, "regtype"), (2249, 2287, "record"),
    (2275, 1263, "cstring"), (2276, 0, "any"), (2277, 0, "anyarray"), (2278, 0, "void"),
    (2279, 0, "trigger"), (2280, 0, "language_handler"), (2281, 0, "internal"),
    (2283, 0, "anyelement"), (2776, 0, "anynonarray"), (2842, 0, "pg_authid"),
    (2843, 0, "pg_auth_members"), (2950, 2951, "uuid"), (2970, 2949, "txid_snapshot"),
    (3115, 0, "fdw_handler"), (3220, 3221, "pg_lsn"), (3310, 0, "tsm_handler"),
    (3361, 0, "pg_ndistinct"), (3402, 0, "pg_dependencies"), (3500, 0, "anyenum"),
    (3614, 3643, "tsvector"), (3615, 3645, "tsquery"), (3642, 3644, "gtsvector"),
    (3734, 3735, "regconfig"), (3769, 3770, "regdictionary"), (3802, 3807, "jsonb"),
    (3831, 0, "anyrange"), (3838, 0, "event_trigger"), (3904, 3905, "int4range"),
    (3906, 3907, "numrange"), (3908, 3909, "tsrange"), (3910, 3911, "tstzrange"),
    (3912, 3913, "daterange"), (3926, 3927, "int8range"), (4066, 0, "pg_shseclabel"),
    (4072, 4073, "jsonpath"), (4089, 4090, "regnamespace"), (4096, 4097, "regrole"),
    (4191, 4192, "regcollation"), (4451, 6150, "int4multirange"), (4532, 6151, "nummultirange"),
    (4533, 6152, "tsmultirange"), (4534, 6153, "tstzmultirange"), (4535, 6155, "datemultirange"),
    (4536, 6157, "int8multirange"), (4537, 0, "anymultirange"),
    (4538, 0, "anycompatiblemultirange"), (4600, 0, "pg_brin_bloom_summary"),
    (4601, 0, "pg_brin_minmax_multi_summary"), (5017, 0, "pg_mcv_list"),
    (5038, 5039, "pg_snapshot"), (5069, 271, "xid8"), (5077, 0, "anycompatible"),
    (5078, 0, "anycompatiblearray"), (5079, 0, "anycompatiblenonarray"),
    (5080, 0, "anycompatiblerange"), (6101, 0, "pg_subscription"),
];

/// The types that are printed by another name than that in `pg_type`.
const PRINTED: [(&str, &str); 15] = [
    ("any", "\"any\""),
    ("bool", "boolean"),
    ("bpchar", "character"),
    ("char", "\"char\""),
    ("float4", "real"),
    ("float8", "double precision"),
    ("int2", "smallint"),
    ("int4", "integer"),
    ("int8", "bigint"),
    ("time", "time without time zone"),
    ("timestamp", "timestamp without time zone"),
    ("timestamptz", "timestamp with time zone"),
    ("timetz", "time with time zone"),
    ("varbit", "bit varying"),
    ("varchar", "character varying"),
];

/// Other keywords of SQL that name a type.
const KEYWORDS: [(&str, &str); 6] = [
    ("char", "bpchar"),
    ("dec", "numeric"),
    ("decimal", "numeric"),
    ("float", "float8"),
    ("int", "int4"),
    ("nchar", "bpchar"),
];

fn printed(name: &str) -> &str {
    let found = PRINTED.iter().find(|(known, _)| *known == name);
    found.map_or(name, |(_, printed)| printed)
}

/// Each type's id with each way to write its name. The first way is the one that is printed.
pub(super) fn spellings() -> Vec<(i64, String)> {
    let mut all = Vec::new();
    for &(oid, array, name) in BUILT_IN {
        let qualified = format!("pg_catalog.{name}");
        let ways = [printed(name), name, &qualified];
        all.extend(ways.map(|way| (oid, way.to_owned())));
        if array != 0 {
            all.extend(ways.map(|way| (array, format!("{way}[]"))));
            all.extend(["_", "pg_catalog._"].map(|prefix| (array, format!("{prefix}{name}"))));
        }
    }
    all
}

/// `written`, or the name in `pg_type` that it stands for if it is a keyword.
pub(super) fn without_keyword(written: &str) -> String {
    let element = written.trim().trim_end_matches("[]");
    let mut keywords = KEYWORDS.iter();
    match keywords.find(|(keyword, _)| keyword.eq_ignore_ascii_case(element)) {
        Some((_, name)) => written.replacen(element, name, 1),
        None => written.to_owned(),
    }
}

/// The type as it would be declared. A negative modifier says that it was declared without one.
pub(super) fn format_type(oid: i64, modifier: Option<i64>) -> Result<String, SqlError> {
    if oid == 0 {
        return Ok("-".to_owned());
    }
    let mut types = BUILT_IN.iter();
    let Some(&(_, array, name)) = types.find(|(own, array, _)| oid == *own || oid == *array) else {
        return Ok("???".to_owned());
    };
    let plain = printed(name);
    let element = match (name, modifier) {
        // Their usual names would mean a length of 1.
        ("bpchar", Some(..0)) => name.to_owned(),
        ("bit", Some(..0)) => "\"bit\"".to_owned(),
        (_, None | Some(..0))
        | ("bool" | "int2" | "int4" | "int8" | "float4" | "float8", _)
        | ("numeric", Some(..4))
        | ("bpchar" | "varchar", Some(..5)) => plain.to_owned(),
        ("numeric", Some(modifier)) => {
            // The scale is a signed number of 11 bits.
            let digits = modifier - 4;
            let scale = ((digits & 0x7ff) ^ 0x400) - 0x400;
            format!("numeric({},{scale})", digits >> 16)
        }
        ("bpchar" | "varchar", Some(modifier)) => format!("{plain}({})", modifier - 4),
        ("time" | "timetz" | "timestamp" | "timestamptz", Some(places)) => {
            plain.replacen(' ', &format!("({places}) "), 1)
        }
        ("interval", _) => {
            let construct = "format_type of an interval with a modifier";
            return Err(SqlError::unsupported(construct));
        }
        (_, Some(modifier)) => format!("{plain}({modifier})"),
    };
    Ok(element + if oid == array { "[]" } else { "" })
}
