//! Cuts text between its records. Whether those are good is for a gateway to say.

use std::io::Read;

use anyhow::{Result, ensure};

use crate::pieces::Give;

/// No gateway takes a larger body.
const MAX_PIECE_BYTES: usize = 16 << 20;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

#[derive(Clone, Copy, PartialEq)]
pub enum Syntax {
    Csv(u8),
    Json,
    Lines,
}

/// Follows quotes and brackets.
#[derive(Default)]
struct Scanner {
    is_quoted: bool,
    is_escaped: bool,
    /// In CSV, whether a quote would now be a part of its field.
    is_in_bare_field: bool,
    /// In CSV, whether the last byte was a separator.
    is_after_separator: bool,
    /// Whether a space follows each separator of the header, once it has had one.
    is_spaced: Option<bool>,
    is_past_header: bool,
    depth: usize,
    /// Whether the records are the elements of an array, which has not ended.
    is_in_array: bool,
}

impl Scanner {
    /// Whether a record ends with this byte.
    fn ends_record(&mut self, syntax: Syntax, byte: u8) -> bool {
        if std::mem::take(&mut self.is_after_separator) {
            if !self.is_past_header {
                self.is_spaced = Some(byte == b' ' && self.is_spaced != Some(false));
            }
            if byte == b' ' && self.is_spaced == Some(true) {
                return false;
            }
        }
        match (syntax, byte) {
            (Syntax::Lines, _) => return byte == b'\n',
            (Syntax::Csv(_), b'"') => self.is_quoted ^= !self.is_in_bare_field,
            (Syntax::Csv(delimiter), _) if !self.is_quoted => {
                let ends_line = matches!(byte, b'\r' | b'\n');
                self.is_in_bare_field = !ends_line && byte != delimiter;
                self.is_after_separator = byte == delimiter && byte != b' ';
                self.is_past_header |= ends_line && self.is_spaced.is_some();
                return ends_line;
            }
            (Syntax::Csv(_), _) => {}
            _ if self.is_escaped => self.is_escaped = false,
            (_, b'\\') => self.is_escaped = true,
            (_, b'"') => self.is_quoted ^= true,
            _ if self.is_quoted => {}
            (_, b'[' | b'{') => self.depth += 1,
            (_, b']' | b'}') => {
                self.depth = self.depth.saturating_sub(1);
                self.is_in_array &= self.depth > 0;
                return self.depth == 0;
            }
            (_, b',') => return self.is_in_array && self.depth == 1,
            _ => {}
        }
        false
    }
}

/// Each piece of CSV gets the header, and each piece of an array its own brackets.
pub fn split(
    mut text: impl Read,
    mut syntax: Syntax,
    piece_bytes: usize,
    give: Give,
) -> Result<()> {
    let mut read = |rest: &mut Vec<u8>| text.by_ref().take(1 << 16).read_to_end(rest);
    let (mut rest, mut scanner) = (Vec::new(), Scanner::default());
    read(&mut rest)?;
    let start = rest
        .strip_prefix(BYTE_ORDER_MARK)
        .unwrap_or(&rest)
        .trim_ascii_start();
    let mut scanned = rest.len() - start.len();
    let mut header = (!matches!(syntax, Syntax::Csv(_))).then(Vec::new);
    if header.is_some() && start.starts_with(b"[") {
        (syntax, scanner.is_in_array) = (Syntax::Json, true);
    }
    loop {
        // The last byte waits for the next, since a line may end with two.
        while let Some(&[byte, next]) = rest.get(scanned..scanned + 2) {
            scanned += 1;
            if !scanner.ends_record(syntax, byte) || [byte, next] == *b"\r\n" {
                continue;
            }
            let header = header.get_or_insert_with(|| rest[..scanned].to_vec());
            if scanned >= header.len() + piece_bytes {
                let start = if scanner.is_in_array {
                    b"["
                } else {
                    &header[..]
                };
                let later = [start, &rest.split_off(scanned)].concat();
                if scanner.is_in_array {
                    rest[scanned - 1] = b']';
                }
                give(std::mem::replace(&mut rest, later))?;
                scanned = start.len();
            }
        }
        ensure!(
            rest.len() <= MAX_PIECE_BYTES,
            "a record is over 16 MiB, or a quote or a bracket is not closed"
        );
        if read(&mut rest)? == 0 {
            return give(rest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pieces(text: &str, syntax: Syntax) -> Vec<String> {
        let mut pieces = Vec::new();
        let give = &mut |it| {
            pieces.push(String::from_utf8(it)?);
            Ok(())
        };
        split(text.as_bytes(), syntax, 1, give).unwrap();
        pieces
    }

    #[test]
    fn csv_is_cut_only_outside_quotes_and_each_piece_has_the_header() {
        let found = pieces("\na;b\r\n1;\"x\"\"\n\"\r\n5\";2\r3;4", Syntax::Csv(b';'));
        assert_eq!(
            found,
            ["1;\"x\"\"\n\"\r\n", "5\";2\r", "3;4"].map(|it| format!("\na;b\r\n{it}"))
        );
    }

    #[test]
    fn a_quote_may_follow_the_space_after_a_separator_if_the_header_has_those() {
        let found = pieces("a, b\n1, \"x\ny\"\n2, z", Syntax::Csv(b','));
        assert_eq!(found, ["a, b\n1, \"x\ny\"\n", "a, b\n2, z"]);
    }

    #[test]
    fn json_is_cut_only_between_its_outermost_objects() {
        let [one, other] = [r#"{"a":[1,{}],"b":"\"},"}"#, r#"{"c":"\\"}"#];
        assert_eq!(pieces(&format!("{one}{other}"), Syntax::Json), [one, other]);
        assert_eq!(
            pieces(&format!("[{one},{other}]"), Syntax::Lines),
            [one, other].map(|it| format!("[{it}]"))
        );
    }
}
