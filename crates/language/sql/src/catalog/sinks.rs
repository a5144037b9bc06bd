//! `CREATE SINK`, `ALTER SINK` and `DROP SINK`.

use std::collections::BTreeSet;
use std::sync::Arc;

use sqlparser::ast::SqlOption;
use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;

use super::destination::{check_labels, destination, revealed};
use super::{Catalog, Define, Kind, Steps, wrong_kind};
use crate::tokens::{Unparsed, is_word, parse_word};
use crate::{Defined, OUTBOX, Sink, SqlError, syntax};

/// The gateway's `outbox.rs` says what they hold.
const OUTBOX_COLUMNS: &str = "sink BIGINT, number BIGINT, body TEXT, reached BIGINT, backlog BIGINT, \
    gateway TEXT, error TEXT, gaps BIGINT, PRIMARY KEY (sink, number)";

pub(crate) enum SinkStatement {
    Create {
        name: String,
        view: String,
        options: Vec<SqlOption>,
        if_not_exists: bool,
    },
    Alter {
        name: String,
        if_exists: bool,
        alteration: Alteration,
    },
    Drop {
        names: Vec<String>,
        if_exists: bool,
    },
}

pub(crate) enum Alteration {
    Pause,
    Resume,
    SendTo(Vec<SqlOption>),
}

impl SinkStatement {
    pub fn is_next(parser: &Parser) -> bool {
        ["CREATE", "ALTER", "DROP"]
            .iter()
            .any(|it| is_word(parser.peek_token_ref(), it))
            && is_word(parser.peek_nth_token_ref(1), "SINK")
    }

    pub fn parse(parser: &mut Parser) -> Result<Self, Unparsed> {
        let verb = parser.next_token();
        parser.advance_token();
        if is_word(&verb, "ALTER") {
            return Self::parse_alter(parser);
        } else if is_word(&verb, "DROP") {
            let if_exists = parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]);
            let names = parser.parse_comma_separated(|it| it.parse_object_name(false))?;
            let names = names
                .iter()
                .map(syntax::relation_name)
                .collect::<Result<_, _>>()?;
            return Ok(Self::Drop { names, if_exists });
        }
        let if_not_exists = parser.parse_keywords(&[Keyword::IF, Keyword::NOT, Keyword::EXISTS]);
        let name = syntax::relation_name(&parser.parse_object_name(false)?)?;
        parser.expect_keyword_is(Keyword::FROM)?;
        let view = syntax::relation_name(&parser.parse_object_name(false)?)?;
        let options = parser.parse_options(Keyword::WITH)?;
        Ok(Self::Create {
            name,
            view,
            options,
            if_not_exists,
        })
    }

    fn parse_alter(parser: &mut Parser) -> Result<Self, Unparsed> {
        let if_exists = parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]);
        let name = syntax::relation_name(&parser.parse_object_name(false)?)?;
        let alteration = if parse_word(parser, "PAUSE") {
            Alteration::Pause
        } else if parse_word(parser, "RESUME") {
            Alteration::Resume
        } else if parser.peek_keyword(Keyword::SET) {
            Alteration::SendTo(parser.parse_options(Keyword::SET)?)
        } else {
            return Err(SqlError::unsupported("ALTER SINK other than PAUSE, RESUME or SET").into());
        };
        Ok(Self::Alter {
            name,
            if_exists,
            alteration,
        })
    }

    pub(super) fn apply(self, catalog: &mut Catalog) -> Result<Defined, SqlError> {
        let mut defined = Defined::default();
        match self {
            Self::Create {
                name,
                view,
                options,
                if_not_exists,
            } => {
                let (destination, headers) = destination(revealed(options, None)?)?;
                let sink = Sink {
                    id: 0,
                    name,
                    view,
                    destination,
                    headers,
                    partition: None,
                    is_paused: false,
                    address: 0,
                };
                defined.tag = "CREATE SINK".into();
                if !catalog.sinks.contains_key(&sink.name) {
                    defined.sink = Some(create(catalog, sink)?);
                } else if !if_not_exists {
                    return Err(SqlError::new(
                        "42710",
                        format!("sink \"{}\" already exists", sink.name),
                    ));
                }
            }
            Self::Alter {
                name,
                if_exists,
                alteration,
            } => {
                defined.tag = "ALTER SINK".into();
                match catalog.sinks.get_mut(&name) {
                    Some(sink) => defined.sink = alter(sink, alteration)?,
                    None if if_exists => {}
                    None => return Err(no_sink(&name)),
                }
            }
            Self::Drop { names, if_exists } => {
                if let Some(name) = names
                    .iter()
                    .find(|it| !if_exists && !catalog.sinks.contains_key(*it))
                {
                    return Err(no_sink(name));
                }
                let mut doomed = names
                    .iter()
                    .filter_map(|it| Some(catalog.sinks.get(it)?.id))
                    .collect();
                add_doomed(catalog, &mut doomed, false)?;
                catalog.remove(&doomed);
                (defined.tag, defined.dropped) = ("DROP SINK".into(), doomed.into_iter().collect());
            }
        }
        if let Some(sink) = &defined.sink
            && let Some(view) = catalog.view(&sink.view)
        {
            check_labels(&sink.destination, &view.columns)?;
        }
        Ok(defined)
    }
}

fn no_sink(name: &str) -> SqlError {
    SqlError::new("42704", format!("sink \"{name}\" does not exist"))
}

/// Returns the sink if it has been given a destination.
fn alter(shared: &mut Arc<Sink>, alteration: Alteration) -> Result<Option<Arc<Sink>>, SqlError> {
    let sink = Arc::make_mut(shared);
    match alteration {
        Alteration::Pause => sink.is_paused = true,
        Alteration::Resume => sink.is_paused = false,
        Alteration::SendTo(options) => {
            let (destination, headers) = destination(revealed(options, Some(sink))?)?;
            // Other addresses may lead to the same brokers.
            let is_same_topic = destination.public() == sink.destination.public();
            sink.partition = sink.partition.filter(|_| is_same_topic);
            sink.address += u64::from(destination != sink.destination);
            (sink.destination, sink.headers) = (destination, headers);
            return Ok(Some(shared.clone()));
        }
    }
    Ok(None)
}

fn create(catalog: &mut Catalog, sink: Sink) -> Result<Arc<Sink>, SqlError> {
    match catalog.find(&sink.view) {
        Some((Kind::View | Kind::Table, _)) => {}
        Some(_) => return Err(wrong_kind(&sink.view, Kind::View)),
        None => return Err(SqlError::no_relation(&sink.view)),
    }
    syntax::refuse([(
        sink.view.contains('#'),
        "a sink from a relation whose name has #",
    )])?;
    if catalog.sinks.is_empty() {
        catalog.apply(&format!("CREATE TABLE \"{OUTBOX}\" ({OUTBOX_COLUMNS})"))?;
    }
    catalog.last_id += 1;
    let sink = Arc::new(Sink {
        id: catalog.last_id,
        ..sink
    });
    catalog.sinks.insert(sink.name.clone(), sink.clone());
    Ok(sink)
}

/// Adds to `doomed` the sinks of its views, or refuses unless that `is_forced`. The outbox goes with the last.
///
/// `CASCADE` alone is not enough, because tools such as dbt add it to every `DROP`.
pub(super) fn add_doomed(
    catalog: &Catalog,
    doomed: &mut BTreeSet<u64>,
    is_forced: bool,
) -> Result<(), SqlError> {
    for Sink { id, name, view, .. } in catalog.sinks.values().map(|it| &**it) {
        if catalog.view(view).is_some_and(|it| doomed.contains(&it.id))
            && doomed.insert(*id)
            && !is_forced
        {
            let message = format!(
                "cannot drop {view} because sink {name} depends on it: \
                 drop the sink first, or use CASCADE FORCE"
            );
            return Err(SqlError::new("2BP01", message));
        }
    }
    if !catalog.sinks.is_empty() && catalog.sinks.values().all(|it| doomed.contains(&it.id)) {
        doomed.extend(catalog.stream(OUTBOX).map(|it| it.id));
        doomed.extend(catalog.view(OUTBOX).map(|it| it.id));
    }
    Ok(())
}

/// Fails if a statement has altered or dropped the outbox that sinks still need, or has made a view of it.
pub(super) fn check_outbox(before: &Catalog, after: &Catalog) -> Result<(), SqlError> {
    if before.sinks.is_empty() || after.sinks.is_empty() {
        return Ok(());
    }
    let mut new = after
        .views()
        .chain(after.pending_views())
        .filter(|it| it.id > before.last_id);
    let is_touched = before.stream(OUTBOX) != after.stream(OUTBOX)
        || new.any(|view| view.streams().any(|it| it.name == OUTBOX))
        || after.plain_views().any(|it| it.reads.contains(OUTBOX));
    match is_touched {
        true => Err(SqlError::new(
            "2BP01",
            format!("table \"{OUTBOX}\" belongs to the sinks"),
        )),
        false => Ok(()),
    }
}
