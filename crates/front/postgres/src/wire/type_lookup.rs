//! Answers the query with which asyncpg learns about a type that it has not met, such as `int4[]`.
//!
//! That query is recursive, and needs `oid[]` as a type of its own: if its parameter or its result
//! were described as `int8[]`, the driver would have to look up that type first, for ever. We have
//! neither, so an equivalent query runs in its place. It is equivalent because our catalog has no
//! domains, ranges or composite types and no arrays of arrays, so the recursion ends at an array's
//! element. The driver's query is known by the digest of its whole text, so no other is replaced.

use std::fmt::Write;

use ring::digest::{SHA256, digest};

use super::values::oid;

const OPENING: &str = "WITH RECURSIVE typeinfo_tree(";
const DIGEST: &str = "1c556f3311da3f7c5bef7b7e3c6d40149f27c64ee6fb9b9b4372ac0328a6672f";

const EQUIVALENT: &str = "
    SELECT t.oid, 'pg_catalog' AS ns, t.typname AS name, t.typtype AS kind,
        NULL::bigint AS basetype, t.typelem AS elemtype, e.typdelim AS elemdelim,
        NULL::bigint AS range_subtype, NULL::text[] AS attrtypoids, NULL::text[] AS attrnames,
        found.depth, NULL::text AS basetype_name, t.typelem::regtype::text AS elemtype_name,
        NULL::text AS range_subtype_name
    FROM (
        SELECT oid, 0 AS depth FROM pg_catalog.pg_type WHERE oid = ANY ($1)
        UNION SELECT typelem, 1 FROM pg_catalog.pg_type WHERE oid = ANY ($1)
    ) found
    JOIN pg_catalog.pg_type t ON t.oid = found.oid
    LEFT JOIN pg_catalog.pg_type e ON e.oid = t.typelem
    ORDER BY found.depth DESC";

/// If `sql` is asyncpg's lookup, the query to prepare instead, and the types of its parameters.
pub(super) fn equivalent(sql: &str) -> Option<(&'static str, Vec<u32>)> {
    (sql.starts_with(OPENING) && sha256(sql) == DIGEST).then(|| (EQUIVALENT, vec![oid::OID_ARRAY]))
}

fn sha256(text: &str) -> String {
    let mut hex = String::new();
    for byte in digest(&SHA256, text.as_bytes()).as_ref() {
        // Writing to memory does not fail.
        let _ = write!(hex, "{byte:02x}");
    }
    hex
}
