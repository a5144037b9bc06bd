//! Reads a view's stored text by the rules of the release that wrote it.
//!
//! When 22415ca5 printed a definition again, as after a rename, it spelled `ASOF` as `GLOBAL`. Later
//! releases take that word for an alias, and quote it when they print it.

use std::cell::Cell;

use serde::{Deserialize, Deserializer};

/// The last stored format that can have such a text.
const LAST_WITH_GLOBAL: u8 = 26;

thread_local! {
    static FORMAT: Cell<Option<u8>> = const { Cell::new(None) };
}

/// Runs `decode`, which reads something that was stored in this `format`.
pub fn reading_format<T>(format: u8, decode: impl FnOnce() -> T) -> T {
    let before = FORMAT.replace(Some(format));
    let decoded = decode();
    FORMAT.set(before);
    decoded
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(text: D) -> Result<String, D::Error> {
    let text = String::deserialize(text)?;
    let is_old = FORMAT.get().is_some_and(|it| it <= LAST_WITH_GLOBAL);
    Ok(is_old.then(|| respelled(&text)).flatten().unwrap_or(text))
}

/// `None` unless `text` looks as the printer left it. fed8c1fc has the same format, and stored an alias
/// `GLOBAL` as it was typed.
fn respelled(text: &str) -> Option<String> {
    if !text.starts_with("CREATE ") || text.to_lowercase().contains("global.") {
        return None;
    }
    let (mut mended, mut quote) = (String::new(), None);
    for part in text.split_inclusive(['\'', '"']) {
        let last = part.chars().last();
        if quote.is_some() {
            quote = quote.filter(|it| Some(*it) != last);
            mended += part;
        } else if part.contains(['\n', '\t']) || part.contains(" AS GLOBAL ") {
            return None;
        } else {
            quote = last;
            mended += &with_as_of_joins(part.into());
        }
    }
    // Every ASOF JOIN has an inequality.
    text.contains(['<', '>']).then_some(mended)
}

/// A printed syntax tree, in which `GLOBAL` stands for `ASOF`, with each such join spelled as it was written.
pub fn with_as_of_joins(printed: String) -> String {
    let kinds = ["JOIN", "INNER JOIN", "LEFT JOIN", "LEFT OUTER JOIN"];
    kinds.iter().fold(printed, |text, kind| {
        text.replace(&format!(" GLOBAL {kind} "), &format!(" ASOF {kind} "))
    })
}

#[cfg(test)]
mod tests {
    use serde::de::IntoDeserializer;
    use serde::de::value::Error;

    use super::*;

    fn read(format: u8, query: &str) -> String {
        let text = format!("CREATE VIEW v (a) AS {query}");
        let decode = || deserialize(IntoDeserializer::<Error>::into_deserializer(text)).unwrap();
        reading_format(format, decode).replace("CREATE VIEW v (a) AS ", "")
    }

    #[test]
    fn a_printed_as_of_join_of_format_26_is_still_one() {
        let query = |word| {
            format!("SELECT 'a \"'' GLOBAL JOIN ' FROM t x {word} LEFT JOIN \"it's\" ON a >= b")
        };
        assert_eq!(read(26, &query("GLOBAL")), query("ASOF"));
        assert_eq!(read(27, &query("GLOBAL")), query("GLOBAL"));
    }

    #[test]
    fn an_alias_that_was_typed_stays() {
        for query in [
            "SELECT a FROM t global JOIN u ON a >= b",
            "SELECT a FROM t AS GLOBAL JOIN u ON a >= b",
            "SELECT a FROM t GLOBAL JOIN u ON GLOBAL.a >= b",
            "SELECT a FROM t GLOBAL JOIN u ON a = b",
            "SELECT a\nFROM t GLOBAL JOIN u ON a >= b",
        ] {
            assert_eq!(read(26, query), query);
        }
    }
}
