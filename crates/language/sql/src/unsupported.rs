//! Names the statements of PostgreSQL that Skewproof lacks, by their first words.
//!
//! The parser knows only some forms of them, and would call the others syntax errors. A word that
//! starts no statement of PostgreSQL still is one.

use sqlparser::parser::Parser;

use crate::tokens::is_word;

const STATEMENTS: &str = "ANALYSE, ANALYZE, CALL, CHECKPOINT, CLUSTER, COMMENT ON, COMMIT PREPARED, \
    DO, EXECUTE, GRANT, IMPORT FOREIGN SCHEMA, LISTEN, LOAD, LOCK, MERGE, NOTIFY, PREPARE, \
    REASSIGN OWNED, REINDEX, REVOKE, ROLLBACK PREPARED, SECURITY LABEL, SET CONSTRAINTS, TABLE, VACUUM";

const VERBS: &str = "ALTER, CREATE, DROP";

/// What may follow those. Whatever Skewproof can define has been parsed before this list is tried.
const OBJECTS: &str = "ACCESS METHOD, AGGREGATE, CAST, COLLATION, CONSTRAINT TRIGGER, CONVERSION, \
    DATABASE, DEFAULT CONVERSION, DEFAULT PRIVILEGES, DOMAIN, EVENT TRIGGER, EXTENSION, \
    FOREIGN DATA WRAPPER, FOREIGN TABLE, FUNCTION, GLOBAL TEMP, GLOBAL TEMPORARY, GROUP, INDEX, \
    LANGUAGE, LARGE OBJECT, LOCAL TEMP, LOCAL TEMPORARY, OPERATOR, OWNED, POLICY, \
    PROCEDURAL LANGUAGE, PROCEDURE, PUBLICATION, RECURSIVE VIEW, ROLE, ROUTINE, RULE, SCHEMA, \
    SEQUENCE, SERVER, STATISTICS, SUBSCRIPTION, SYSTEM, TABLESPACE, TEMP, TEMPORARY, \
    TEXT SEARCH, TRANSFORM, TRIGGER, TRUSTED, TYPE, UNIQUE INDEX, UNLOGGED, USER";

/// The name of the statement that is next, if it is one of those. It consumes nothing.
pub(crate) fn statement(parser: &Parser) -> Option<String> {
    let find = |phrases: &'static str, start: usize| {
        phrases.split(", ").find(|phrase| {
            let mut words = phrase.split(' ').zip(start..);
            words.all(|(word, at)| is_word(parser.peek_nth_token_ref(at), word))
        })
    };
    match find(VERBS, 0) {
        Some(verb) => find(OBJECTS, 1).map(|object| format!("{verb} {object}")),
        None => find(STATEMENTS, 0).map(str::to_owned),
    }
}
