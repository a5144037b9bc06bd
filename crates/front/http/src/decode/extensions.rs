//! Arrow's extension types, whose stored values need not be what they stand for.
//!
//! pandas stores the year 2027 as the integer 57. So only the types that are listed here pass.

/// The key of a field's metadata that names its extension type.
pub const NAME_KEY: &str = "ARROW:extension:name";
pub const UUID: &str = "arrow.uuid";
pub const JSON: &str = "arrow.json";

/// Fails, with what was found, unless values of this type mean what is stored.
pub fn check(name: Option<&str>) -> Result<(), String> {
    match name {
        None | Some(UUID | JSON) => Ok(()),
        Some(name) => Err(format!(
            "the extension type {name:.60}; convert it to a plain type"
        )),
    }
}
