//! Edits a stored value without knowing its type.
//!
//! A struct is a map from its fields' names. A variant without data is its name, and any other is a
//! map from its name to its data. `None` is nil, and `Some`, `Arc` and a struct of one unnamed field
//! are just their content.

pub use rmpv::Value;

/// Calls `edit` on every value at `path`, which is a list of names separated by dots. `*` stands for
/// each value of a map or a list, and `**` for any number of such levels.
///
/// ```
/// use skewproof_upgrade::tree::{Value, visit};
///
/// let named = |name: &str, value| Value::Map(vec![(name.into(), value)]);
/// let state = |id: u8| named("views", Value::Array(vec![named("id", id.into())]));
/// for path in ["views.*.id", "**.id"] {
///     let mut edited = state(1);
///     visit(&mut edited, path, &mut |id| *id = 2.into());
///     assert_eq!(edited, state(2));
/// }
/// ```
pub fn visit(value: &mut Value, path: &str, edit: &mut dyn FnMut(&mut Value)) {
    let (name, rest) = path.split_once('.').unwrap_or((path, ""));
    match name {
        "" => edit(value),
        "**" => {
            for child in children(value, "*") {
                visit(child, path, edit);
            }
            visit(value, rest, edit);
        }
        name => {
            for child in children(value, name) {
                visit(child, rest, edit);
            }
        }
    }
}

fn children<'a>(value: &'a mut Value, name: &str) -> Vec<&'a mut Value> {
    match value {
        Value::Array(items) if name == "*" => items.iter_mut().collect(),
        Value::Map(fields) => (fields.iter_mut())
            .filter(|(key, _)| name == "*" || key.as_str() == Some(name))
            .map(|(_, value)| value)
            .collect(),
        _ => Vec::new(),
    }
}

/// Removes a field from a struct, and returns it.
pub fn take(value: &mut Value, name: &str) -> Option<Value> {
    let Value::Map(fields) = value else {
        return None;
    };
    let at = (fields.iter()).position(|(key, _)| key.as_str() == Some(name))?;
    Some(fields.remove(at).1)
}

/// Adds a field to a struct, or replaces it.
pub fn set(value: &mut Value, name: &str, field: Value) {
    take(value, name);
    if let Value::Map(fields) = value {
        fields.push((name.into(), field));
    }
}
