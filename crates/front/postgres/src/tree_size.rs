//! Estimates the memory that a request takes while it runs, before it is parsed.
//!
//! That is mostly its tokens and its syntax tree, so it follows the number of tokens: a megabyte of
//! short values takes hundreds of megabytes, and one string of that length takes a few.

use skewproof_gateway::{Client, MAX_TREE_BYTES};
use skewproof_query::SqlError;

/// A word or a bracket may begin a table, a call, a subquery or a list, which are the large nodes.
const LARGE_TOKEN_BYTES: usize = 1536;
const TOKEN_BYTES: usize = 512;
/// Each space is a token, but no part of the tree.
const SPACE_BYTES: usize = 96;
/// A string is copied from the text to a token, to the tree and to the plan.
pub(crate) const TEXT_COPIES: usize = 4;

/// The memory for `sql`. It is never more than every user can have, so any one request can run.
pub(crate) fn of(sql: &str) -> usize {
    let (mut rest, mut bytes) = (sql.as_bytes(), sql.len() * TEXT_COPIES);
    // After an escape, a dollar quote or a comment with a quote, a quote may not be what it seems. So
    // all that follows is counted as if it were outside of strings.
    let mut trusts_quotes = true;
    // How much of the text follows the latest line that has a comment.
    let mut after_line = usize::MAX;
    let run =
        |text: &[u8], is_part: fn(&u8) -> bool| text.iter().copied().take_while(is_part).count();
    while let [first, after @ ..] = rest {
        let (length, size) = match (first, after.first()) {
            (b'\'' | b'"', _) if trusts_quotes => {
                let inside = after.iter().take_while(|it| *it != first).count();
                trusts_quotes = !after[..inside].ends_with(b"\\");
                let size = if *first == b'"' {
                    LARGE_TOKEN_BYTES
                } else {
                    TOKEN_BYTES
                };
                (after.len().min(inside + 1), size)
            }
            (b'-', Some(b'-')) if trusts_quotes && after.len() < after_line => {
                let (line, below) = after.split_at(run(after, |it| *it != b'\n'));
                (trusts_quotes, after_line) = (!line.iter().any(is_quote), below.len());
                (0, TOKEN_BYTES)
            }
            (b'/', Some(b'*')) if trusts_quotes => {
                let mut pairs = after[1..].windows(2);
                let end = pairs.find(|it| is_quote(&it[0]) || matches!(*it, b"*/" | b"/*"));
                trusts_quotes = matches!(end, Some(b"*/"));
                (0, TOKEN_BYTES)
            }
            (b'$', _) => {
                let digits = run(after, u8::is_ascii_digit);
                let ends_it = |it: &u8| it.is_ascii() && !is_in_word(it) && *it != b'$';
                let is_parameter = digits > 0 && after.get(digits).is_none_or(ends_it);
                trusts_quotes &= is_parameter;
                (0, TOKEN_BYTES)
            }
            (b'0'..=b'9', _) => (run(after, u8::is_ascii_digit), TOKEN_BYTES),
            (b'(' | b'[', _) => (0, LARGE_TOKEN_BYTES),
            _ if is_in_word(first) => (run(after, is_in_word), LARGE_TOKEN_BYTES),
            _ if first.is_ascii_whitespace() => (0, SPACE_BYTES),
            _ => (0, TOKEN_BYTES),
        };
        (rest, bytes) = (&after[length..], bytes + size);
    }
    bytes.min(MAX_TREE_BYTES)
}

/// Runs `work`, which parses `sql` for a request that has no session, once there is room for that.
pub(crate) async fn within_limit<T>(
    client: &Client,
    sql: &str,
    user: &str,
    work: impl Future<Output = Result<T, SqlError>>,
) -> Result<T, SqlError> {
    let account = client.pools().trees.account(user);
    let _claim = account.wait_for(of(sql)).await?;
    tokio::select! {
        biased;
        error = account.evicted() => Err(error),
        outcome = work => outcome,
    }
}

fn is_quote(byte: &u8) -> bool {
    matches!(byte, b'\'' | b'"')
}

/// A space that is not ASCII separates tokens, so its bytes must not join two words.
fn is_in_word(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || *byte == b'_'
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_string_costs_little_and_no_quote_can_hide_tokens() {
        let list = "1,".repeat(10_000);
        assert!(of(&format!("SELECT \"a'\", 'it''s {list}'")) < 100_000);
        assert!(of(&format!("/* a */ SELECT $1, -- b\n'{list}'")) < 100_000);
        let hiding = [
            r"E'\'',",
            "$$'$$,",
            "$a$'$a$,",
            "--'\n",
            "/*'*/",
            "\"'\",",
            "'\"',",
            "--\n--'\n",
            "/*/'*/",
            "/*/**/'*/",
        ];
        for start in hiding {
            let sql = format!("SELECT {start} {list} 1");
            assert!(skewproof_sql::parse(&sql).is_ok(), "{start}");
            assert!(of(&sql) > list.len() * TOKEN_BYTES, "{start}");
        }
    }
}
