//! Views whose definitions were logged, and then could not be applied.
//!
//! Such a view keeps its name, so that its owner can find out why it is gone, and can drop it. It
//! also takes the id that it would have had. So if a later build refuses a definition that an
//! earlier one accepted, the streams after it in the log keep their ids, and with them their records.

use std::sync::Arc;

use sqlparser::keywords::Keyword::{CREATE, EXISTS, IF, MATERIALIZED, NOT, VIEW};

use super::{Catalog, Steps};
use crate::{BrokenView, SqlError, syntax, tokens};

/// Enough for `CREATE MATERIALIZED VIEW IF NOT EXISTS database.schema.name`.
const OPENING_TOKENS: usize = 11;
/// A name, a definition or a reason is cut to this length, since its size may be what was wrong.
const MAX_KEPT_BYTES: usize = 4096;

/// Notes the views that could not be defined.
pub trait Broken: Sized {
    /// Notes that `sql` has failed with `error`, if it is the definition of a view whose name is free.
    fn add_broken_view(&mut self, sql: &str, error: &SqlError);

    /// The broken view that this statement left behind, if it did.
    fn broken_by(&self, sql: &str) -> Option<&Arc<BrokenView>>;
}

impl Broken for Catalog {
    fn add_broken_view(&mut self, sql: &str, error: &SqlError) {
        if let Some(name) = view_name(sql).filter(|name| self.find(name).is_none()) {
            self.last_id += 1;
            let view = BrokenView {
                id: self.last_id,
                name: name.clone(),
                sql: start_of(sql).to_owned(),
                reason: start_of(&error.message).to_owned(),
            };
            self.broken.insert(name, Arc::new(view));
        }
    }

    fn broken_by(&self, sql: &str) -> Option<&Arc<BrokenView>> {
        self.broken_views().find(|view| view.sql == start_of(sql))
    }
}

fn start_of(text: &str) -> &str {
    &text[..text.floor_char_boundary(MAX_KEPT_BYTES)]
}

/// The name in a CREATE MATERIALIZED VIEW, whatever is wrong with the rest of it.
fn view_name(sql: &str) -> Option<String> {
    let name = tokens::opening(start_of(sql), OPENING_TOKENS).parse(|parser| {
        parser.expect_keywords(&[CREATE, MATERIALIZED, VIEW])?;
        let _ = parser.parse_keywords(&[IF, NOT, EXISTS]);
        let name = syntax::relation_name(&parser.parse_object_name(false)?)?;
        (0..OPENING_TOKENS).for_each(|_| parser.advance_token());
        Ok(name)
    });
    name.ok()
}
