//! The functions that PostgreSQL reads and writes each type with. They cannot be called here, but
//! drivers tell a type's format by their names.

/// The columns of `pg_type` that name them.
pub(super) const COLUMNS: [&str; 4] = ["typinput", "typoutput", "typreceive", "typsend"];

/// An id and a name for each of [`COLUMNS`].
type Functions = [(i64, &'static str); 4];

#[rustfmt::skip]
const OF_ARRAYS: Functions = [(750, "array_in"), (751, "array_out"), (2400, "array_recv"), (2401, "array_send")];

/// By the type's id.
#[rustfmt::skip]
const OF_OTHERS: &[(i64, Functions)] = &[
    (16, [(1242, "boolin"), (1243, "boolout"), (2436, "boolrecv"), (2437, "boolsend")]),
    (18, [(1245, "charin"), (33, "charout"), (2434, "charrecv"), (2435, "charsend")]),
    (19, [(34, "namein"), (35, "nameout"), (2422, "namerecv"), (2423, "namesend")]),
    (20, [(460, "int8in"), (461, "int8out"), (2408, "int8recv"), (2409, "int8send")]),
    (21, [(38, "int2in"), (39, "int2out"), (2404, "int2recv"), (2405, "int2send")]),
    (23, [(42, "int4in"), (43, "int4out"), (2406, "int4recv"), (2407, "int4send")]),
    (25, [(46, "textin"), (47, "textout"), (2414, "textrecv"), (2415, "textsend")]),
    (26, [(1798, "oidin"), (1799, "oidout"), (2418, "oidrecv"), (2419, "oidsend")]),
    (700, [(200, "float4in"), (201, "float4out"), (2424, "float4recv"), (2425, "float4send")]),
    (701, [(214, "float8in"), (215, "float8out"), (2426, "float8recv"), (2427, "float8send")]),
    (1042, [(1044, "bpcharin"), (1045, "bpcharout"), (2430, "bpcharrecv"), (2431, "bpcharsend")]),
    (1043, [(1046, "varcharin"), (1047, "varcharout"), (2432, "varcharrecv"), (2433, "varcharsend")]),
    (1082, [(1084, "date_in"), (1085, "date_out"), (2468, "date_recv"), (2469, "date_send")]),
    (1114, [(1312, "timestamp_in"), (1313, "timestamp_out"), (2474, "timestamp_recv"), (2475, "timestamp_send")]),
    (1184, [(1150, "timestamptz_in"), (1151, "timestamptz_out"), (2476, "timestamptz_recv"), (2477, "timestamptz_send")]),
    (1186, [(1160, "interval_in"), (1161, "interval_out"), (2478, "interval_recv"), (2479, "interval_send")]),
    (1700, [(1701, "numeric_in"), (1702, "numeric_out"), (2460, "numeric_recv"), (2461, "numeric_send")]),
    (2950, [(2952, "uuid_in"), (2953, "uuid_out"), (2961, "uuid_recv"), (2962, "uuid_send")]),
    (3802, [(3806, "jsonb_in"), (3804, "jsonb_out"), (3805, "jsonb_recv"), (3803, "jsonb_send")]),
];

/// Those of one of the types that `pg_type` lists.
pub(super) fn of(type_oid: i64) -> Functions {
    let found = OF_OTHERS.iter().find(|(oid, _)| *oid == type_oid);
    found.map_or(OF_ARRAYS, |(_, functions)| *functions)
}

/// Each function's id with each way to write its name. The first way is the one that is printed.
pub(super) fn spellings() -> Vec<(i64, String)> {
    let all = OF_OTHERS.iter().flat_map(|(_, functions)| *functions);
    let ways = |(oid, name)| ["", "pg_catalog."].map(|schema| (oid, format!("{schema}{name}")));
    all.chain(OF_ARRAYS).flat_map(ways).collect()
}
