//! The functions and casts that clients use in their queries of the catalogs.
//!
//! A `regclass`, a `regtype` or the like is held as its object id. The binder follows it through a
//! query, and asks for its name where it becomes a text or a column of the result.

use std::sync::Arc;

use skewproof_query::Type::{BigInt, Boolean, Int, Text};
use skewproof_query::plan::HostFunction;
use skewproof_query::{Element, SqlError, Type, Value, quote_identifier};

use super::keys::{Key, keys};
use super::objects::{RelationInfo, SCHEMAS, relations};
use super::{number, text, type_functions, type_names};
use crate::environment::{Context, overloads};
use crate::system::PUBLIC;

const OID: Type = BigInt;
/// The most bytes in a value of PostgreSQL's type `name`.
const NAME_BYTES: usize = 63;
/// The signatures of the functions that give an object's definition.
const DEFINITION: &[&[Type]] = &[&[OID], &[OID, Boolean], &[OID, Int, Boolean]];

/// The overloads of the catalog function or cast `name`. There are none if it is not one.
pub(crate) fn functions(name: &str, context: &Context) -> Result<Vec<HostFunction>, SqlError> {
    if let Some(cast) = name.strip_prefix("::") {
        return casts(cast, context);
    }
    if let Some((signatures, returns, value)) = fixed_answer(name) {
        return Ok(strict(signatures, returns, move |_| Ok(value.clone())));
    }
    Ok(match name {
        "format_type" => overloads(&[&[OID, Int]], Text, format_type),
        "pg_get_userbyid" => {
            let user = text(context.settings.get("session_authorization")?);
            strict(&[&[OID]], Text, move |_| Ok(user.clone()))
        }
        "pg_table_is_visible" => {
            let relations = relations(context.catalog()?);
            let path = context.settings.search_path();
            let has_public = path.schemas().contains(&PUBLIC);
            let indexes = keys(&relations).map(|key| (key.oid(), has_public));
            let all = relations.iter().map(|it| (it.oid, it.is_visible(&path)));
            let all = Vec::from_iter(all.chain(indexes));
            strict(&[&[OID]], Boolean, move |args| {
                let found = all.iter().find(|(oid, _)| number(*oid) == args[0]);
                Ok(found.map_or(Value::Null, |&(_, is)| Value::Boolean(is)))
            })
        }
        "pg_get_constraintdef" => of_key(context, |key, _| Some(key.constraint_definition()))?,
        "pg_get_indexdef" => of_key(context, |key, args| match args {
            [_, Value::Int(column @ 1..), _] => {
                (key.column_names().nth(*column as usize - 1)).map(quote_identifier)
            }
            _ => Some(key.index_definition()),
        })?,
        "pg_get_viewdef" => of_relation(context, &[&[OID], &[OID, Boolean]], Text, |relation| {
            relation.definition.as_deref().map_or(Value::Null, text)
        })?,
        "to_regclass" => {
            let names = names("regclass", context)?.unwrap_or_default();
            strict(&[&[Text]], OID, move |args| {
                Ok(named(&names, &args[0].to_string()).unwrap_or_default())
            })
        }
        "to_regtype" => {
            let names = type_names::spellings();
            strict(&[&[Text]], OID, move |args| {
                Ok(named_type(&names, &args[0].to_string())?.unwrap_or_default())
            })
        }
        // SQLAlchemy describes a column's sequence and its collation so. No column has either.
        "json_build_object" => {
            let fields = [Boolean, BigInt, BigInt, BigInt, BigInt, BigInt, Boolean];
            let of_sequence = fields.map(|field| [Text, field]);
            overloads(&[of_sequence.as_flattened(), &[Text; 4]], Text, |_| {
                Err(SqlError::unsupported("function json_build_object"))
            })
        }
        "pg_size_pretty" => strict(&[&[BigInt], &[Type::Numeric]], Text, |args| {
            Ok(pretty_size(&args[0]))
        }),
        _ => Vec::new(),
    })
}

/// The functions whose answer is always the same, mostly because their subject does not exist.
fn fixed_answer(name: &str) -> Option<(&'static [&'static [Type]], Type, Value)> {
    const PRIVILEGE: &[&[Type]] = &[
        &[Text, Text],
        &[OID, Text],
        &[Text, Text, Text],
        &[Text, OID, Text],
    ];
    let (yes, no) = (Value::Boolean(true), Value::Boolean(false));
    Some(match name {
        "obj_description" | "shobj_description" => (&[&[OID], &[OID, Text]], Text, Value::Null),
        "col_description" => (&[&[OID, Int]], Text, Value::Null),
        "pg_get_expr" => (&[&[Text, OID], &[Text, OID, Boolean]], Text, Value::Null),
        "pg_get_serial_sequence" => (&[&[Text, Text]], Text, Value::Null),
        "pg_get_function_arguments"
        | "pg_get_function_result"
        | "pg_get_partkeydef"
        | "pg_get_ruledef"
        | "pg_get_statisticsobjdef_columns"
        | "pg_get_triggerdef" => (DEFINITION, Text, Value::Null),
        "pg_database_size" | "pg_relation_size" | "pg_table_size" | "pg_total_relation_size" => {
            (&[&[Text], &[OID]], BigInt, Value::Null)
        }
        "pg_encoding_to_char" => (&[&[Int]], Text, text("UTF8")),
        "pg_collation_is_visible" | "pg_function_is_visible" | "pg_type_is_visible" => {
            (&[&[OID]], Boolean, yes)
        }
        "has_database_privilege" | "has_schema_privilege" | "has_table_privilege" => {
            (PRIVILEGE, Boolean, yes)
        }
        "pg_is_other_temp_schema" | "pg_relation_is_publishable" => (&[&[OID]], Boolean, no),
        "pg_is_in_recovery" => (&[&[]], Boolean, no),
        "pg_my_temp_schema" => (&[&[]], OID, number(0)),
        _ => return None,
    })
}

fn casts(name: &str, context: &Context) -> Result<Vec<HostFunction>, SqlError> {
    let convert = |from: &[&[Type]], to| strict(from, to, move |args| args[0].cast(to));
    const TEXTS: Type = Type::Array(Element::Text);
    const OIDS: Type = Type::Array(Element::BigInt);
    let (kind, is_printed) = name
        .strip_suffix("::text")
        .map_or((name, false), |kind| (kind, true));
    Ok(match (name, names(kind, context)?) {
        ("oid", _) => strict(&[&[Text], &[OID]], OID, |args| match args[0].cast(OID)? {
            Value::Int(..0) => Err(SqlError::unsupported("a negative oid")),
            oid => Ok(oid),
        }),
        ("oid[]", _) => convert(&[&[OIDS]], OIDS),
        ("name", _) => strict(&[&[Text]], Text, |args| as_name(&args[0])),
        ("char", _) => strict(&[&[Text]], Text, |args| match &args[0] {
            Value::Text(long) if long.len() > 1 => {
                Err(SqlError::unsupported("cutting a text to \"char\""))
            }
            short => Ok(short.clone()),
        }),
        ("name[]", _) => strict(&[&[TEXTS]], TEXTS, |args| as_name(&args[0])),
        (_, Some(names)) if is_printed => {
            let names = Arc::new(names);
            let of_items = names.clone();
            let each = strict(&[&[OIDS]], TEXTS, move |args| match &args[0] {
                Value::Array(ids) => Ok(Value::Array(
                    ids.iter().map(|id| name_of(&of_items, id)).collect(),
                )),
                other => Ok(other.clone()),
            });
            let one = strict(&[&[OID]], Text, move |args| Ok(name_of(&names, &args[0])));
            [one, each].concat()
        }
        (_, Some(names)) => {
            let (code, noun) = match kind {
                "regclass" => ("42P01", "relation"),
                _ => ("42704", "object"),
            };
            let is_type = kind == "regtype";
            strict(&[&[Text], &[OID]], OID, move |args| {
                let written = args[0].to_string();
                let id = match written.parse() {
                    Ok(id) => Some(Value::Int(id)),
                    Err(_) if is_type => named_type(&names, &written)?,
                    Err(_) => named(&names, &written),
                };
                let missing = format!("{noun} \"{written}\" does not exist");
                id.ok_or_else(|| SqlError::new(code, missing))
            })
        }
        _ => Vec::new(),
    })
}

/// A text or an array of texts, unchanged. PostgreSQL cuts a long one, as it does the names of its
/// objects. Here those are kept whole, so a name that was cut would no longer find its object.
fn as_name(value: &Value) -> Result<Value, SqlError> {
    let is_long = |value: &Value| matches!(value, Value::Text(name) if name.len() > NAME_BYTES);
    if is_long(value) || matches!(value, Value::Array(items) if items.iter().any(is_long)) {
        let construct = format_args!("a cast to name of more than {NAME_BYTES} bytes");
        return Err(SqlError::unsupported(construct));
    }
    Ok(value.clone())
}

/// Objects' ids with each way to write their names. The first way is the one that is printed.
type Names = Vec<(i64, String)>;

/// The objects that the type `kind` refers to, if it is such a type.
fn names(kind: &str, context: &Context) -> Result<Option<Names>, SqlError> {
    Ok(Some(match kind {
        "regclass" => {
            let path = context.settings.search_path();
            let spellings = |relation: RelationInfo| {
                let bare = quote_identifier(&relation.name);
                let qualified = format!("{}.{bare}", relation.schema);
                let spellings = relation.is_visible(&path).then_some(bare).into_iter();
                spellings
                    .chain([qualified])
                    .map(move |name| (relation.oid, name))
            };
            let relations = relations(context.catalog()?);
            let indexes = Vec::from_iter(keys(&relations).flat_map(Key::spellings));
            relations
                .into_iter()
                .flat_map(spellings)
                .chain(indexes)
                .collect()
        }
        "regtype" => type_names::spellings(),
        "regnamespace" => SCHEMAS.map(|(oid, name)| (oid, name.to_owned())).into(),
        "regproc" => type_functions::spellings(),
        _ => return Ok(None),
    }))
}

/// How an object's id is printed.
fn name_of(names: &Names, id: &Value) -> Value {
    match names.iter().find(|(oid, _)| number(*oid) == *id) {
        Some((_, name)) => text(name),
        None if id.is_null() => Value::Null,
        None if *id == number(0) => text("-"),
        None => text(&id.to_string()),
    }
}

/// The id of the object whose name is `written`.
fn named(names: &Names, written: &str) -> Option<Value> {
    let folded = |name: &str| -> String {
        let pieces = name.split('"').zip([false, true].into_iter().cycle());
        let fold = |(piece, is_quoted): (&str, bool)| match is_quoted {
            true => piece.to_owned(),
            false => piece.to_ascii_lowercase(),
        };
        pieces.map(fold).collect()
    };
    let sought = folded(written.trim());
    let found = names.iter().find(|(_, name)| folded(name) == sought);
    found.map(|(oid, _)| number(*oid))
}

/// As [`named`]. More than a bare name, such as `numeric(5, 2)`, is refused unless it is known.
fn named_type(names: &Names, written: &str) -> Result<Option<Value>, SqlError> {
    let found = named(names, &type_names::without_keyword(written));
    let element = written.trim();
    let element = element.strip_suffix("[]").unwrap_or(element);
    let mut unquoted = element.split('"').step_by(2).flat_map(str::chars);
    let is_bare = element.starts_with(|c: char| !c.is_ascii_digit())
        && element.matches('"').count().is_multiple_of(2)
        && unquoted.all(|c| c.is_alphanumeric() || "_.".contains(c));
    if found.is_none() && !is_bare {
        let construct = format_args!("looking up a type by the name \"{written}\"");
        return Err(SqlError::unsupported(construct));
    }
    Ok(found)
}

fn format_type(args: &[Value]) -> Result<Value, SqlError> {
    let (oid, modifier) = match *args {
        [Value::Int(oid), Value::Int(modifier)] => (oid, Some(modifier)),
        [Value::Int(oid), _] => (oid, None),
        _ => return Ok(Value::Null),
    };
    Ok(text(&type_names::format_type(oid, modifier)?))
}

/// A number of bytes in the largest unit that leaves at least ten of it.
fn pretty_size(bytes: &Value) -> Value {
    let written = bytes.to_string();
    let Some(Ok(bytes)) = written.split('.').next().map(str::parse::<i128>) else {
        return Value::Null;
    };
    if bytes.unsigned_abs() < 10 << 10 {
        return text(&format!("{written} bytes"));
    }
    let (mut halves, mut units) = (bytes / 512, &["kB", "MB", "GB", "TB", "PB"][..]);
    while halves.abs() >= (20 << 10) - 1 && units.len() > 1 {
        (halves, units) = (halves / 1024, &units[1..]);
    }
    text(&format!("{} {}", (halves + halves.signum()) / 2, units[0]))
}

/// A function of the relation whose id is its first argument. It is NULL if there is none.
fn of_relation(
    context: &Context,
    signatures: &[&[Type]],
    returns: Type,
    answer: fn(&RelationInfo) -> Value,
) -> Result<Vec<HostFunction>, SqlError> {
    let relations = relations(context.catalog()?);
    Ok(strict(signatures, returns, move |args| {
        let found = relations.iter().find(|each| number(each.oid) == args[0]);
        Ok(found.map_or(Value::Null, answer))
    }))
}

/// A function of the primary key whose id is its first argument. It is NULL if there is none.
fn of_key(
    context: &Context,
    answer: fn(Key, &[Value]) -> Option<String>,
) -> Result<Vec<HostFunction>, SqlError> {
    let relations = relations(context.catalog()?);
    Ok(strict(DEFINITION, Text, move |args| {
        let found = keys(&relations).find(|key| number(key.oid()) == args[0]);
        let answer = found.and_then(|key| answer(key, args));
        Ok(answer.as_deref().map_or(Value::Null, text))
    }))
}

/// A function that is NULL if any argument is.
fn strict(
    signatures: &[&[Type]],
    returns: Type,
    body: impl Fn(&[Value]) -> Result<Value, SqlError> + Send + Sync + 'static,
) -> Vec<HostFunction> {
    overloads(signatures, returns, move |args| {
        match args.iter().any(Value::is_null) {
            true => Ok(Value::Null),
            false => body(args),
        }
    })
}
