//! Reads the `options` of a client's greeting, which libpq takes from `PGOPTIONS`.
//!
//! They are written as a server's command line. Whatever is not a setting is refused, so that
//! nothing that a client asks for is silently ignored.

use skewproof_query::SqlError;

/// The name and value of each `-c name=value`, `-cname=value` and `--name=value`.
pub(crate) fn parse(options: &str) -> Result<Vec<(String, String)>, SqlError> {
    let (mut words, mut settings) = (words(options).into_iter(), Vec::new());
    while let Some(mut word) = words.next() {
        if word == "-c" {
            word.extend(words.next());
        }
        let assignment = word.strip_prefix("-c").or(word.strip_prefix("--"));
        let Some((name, value)) = assignment.and_then(|it| it.split_once('=')) else {
            let what = format_args!("the startup option \"{word}\"");
            return Err(SqlError::unsupported(what));
        };
        settings.push((name.replace('-', "_"), value.to_owned()));
    }
    Ok(settings)
}

/// Spaces separate words. A backslash makes the character after it an ordinary one.
fn words(options: &str) -> Vec<String> {
    let (mut words, mut word, mut chars) = (Vec::new(), String::new(), options.chars());
    while let Some(next) = chars.next() {
        match next {
            '\\' => word.extend(chars.next()),
            _ if next.is_ascii_whitespace() => words.push(std::mem::take(&mut word)),
            _ => word.push(next),
        }
    }
    words.push(word);
    words.retain(|word| !word.is_empty());
    words
}
