//! The grammar of `ALTER`.

use sqlparser::ast;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{IsOptional, Parser};
use sqlparser::tokenizer::Token;

use super::{Definition, Kind, TableSettings};
use crate::tokens::{Unparsed, is_word, parse_word};
use crate::{SqlError, syntax};

/// One action on the columns of a stream or a table.
pub(crate) enum ColumnChange {
    Add {
        column: ast::ColumnDef,
        if_not_exists: bool,
    },
    Drop {
        name: String,
        if_exists: bool,
    },
    Rename {
        old: String,
        new: String,
    },
}

pub(super) fn alter(parser: &mut Parser, kind: Kind) -> Result<Definition, Unparsed> {
    let if_exists = parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]);
    let name = syntax::relation_name(&parser.parse_object_name(false)?)?;
    if parser.parse_keywords(&[Keyword::RENAME, Keyword::TO]) {
        let new_name = syntax::name(&parser.parse_identifier()?);
        return Ok(Definition::Rename {
            kind,
            name,
            new_name,
            if_exists,
        });
    }
    if parser.parse_keywords(&[Keyword::OWNER, Keyword::TO]) {
        let owner = syntax::name(&parser.parse_identifier()?);
        return Ok(Definition::AlterOwner {
            kind,
            name,
            if_exists,
            owner,
        });
    }
    if !kind.is_view()
        && let Some(first) = column_change(parser)?
    {
        let mut changes = vec![first];
        while parser.consume_token(&Token::Comma) {
            let other = || SqlError::unsupported("another action beside changes of columns");
            changes.push(column_change(parser)?.ok_or_else(other)?);
        }
        let renames = changes
            .iter()
            .any(|it| matches!(it, ColumnChange::Rename { .. }));
        syntax::refuse([(renames && changes.len() > 1, "another action beside RENAME")])?;
        return Ok(Definition::AlterColumns {
            kind,
            name,
            if_exists,
            changes,
        });
    }
    if !kind.is_view() && parser.peek_nth_token_ref(1).token == Token::LParen {
        let (set, mut reset) = (parser.parse_options(Keyword::SET)?, Vec::new());
        if set.is_empty() && parse_word(parser, "RESET") {
            let names = parser.parse_parenthesized_column_list(IsOptional::Mandatory, false)?;
            reset.extend(names.iter().map(syntax::name));
        }
        if !(set.is_empty() && reset.is_empty()) {
            return Ok(Definition::AlterTable(TableSettings {
                kind,
                name,
                if_exists,
                set,
                reset,
            }));
        }
    }
    let action = parser.peek_token();
    let is_resume = parse_word(parser, "RESUME");
    let is_supported = match kind {
        Kind::View => is_resume || parser.peek_keyword(Keyword::SET),
        _ => is_resume && matches!(kind, Kind::Stream | Kind::Table),
    };
    if !is_supported {
        let kind = kind.to_string().to_uppercase();
        return Err(SqlError::unsupported(format_args!("ALTER {kind} ... {action}")).into());
    }
    Ok(Definition::AlterView {
        name,
        if_exists,
        options: (!is_resume)
            .then(|| parser.parse_options(Keyword::SET))
            .transpose()?,
    })
}

/// Parses one, unless something else is next.
fn column_change(parser: &mut Parser) -> Result<Option<ColumnChange>, Unparsed> {
    use Keyword::{ADD, DROP, EXISTS, IF, NOT, RENAME, TO};
    let Some(verb) = parser.parse_one_of_keywords(&[ADD, DROP, RENAME]) else {
        return Ok(None);
    };
    let constraints = ["CONSTRAINT", "PRIMARY", "UNIQUE", "FOREIGN", "CHECK"];
    let is_constraint = constraints
        .iter()
        .any(|it| is_word(parser.peek_token_ref(), it));
    syntax::refuse([(is_constraint, "altering a constraint")])?;
    parse_word(parser, "COLUMN");
    Ok(Some(match verb {
        ADD => ColumnChange::Add {
            if_not_exists: parser.parse_keywords(&[IF, NOT, EXISTS]),
            column: parser.parse_column_def()?,
        },
        DROP => {
            let if_exists = parser.parse_keywords(&[IF, EXISTS]);
            let name = syntax::name(&parser.parse_identifier()?);
            // Object-relational mappers always say CASCADE. It drops no view here.
            let _ = parse_word(parser, "RESTRICT") || parse_word(parser, "CASCADE");
            ColumnChange::Drop { name, if_exists }
        }
        _ => {
            let old = syntax::name(&parser.parse_identifier()?);
            parser.expect_keyword_is(TO)?;
            let new = syntax::name(&parser.parse_identifier()?);
            ColumnChange::Rename { old, new }
        }
    }))
}
