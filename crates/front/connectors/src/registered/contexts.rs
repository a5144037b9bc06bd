//! Which of a registry's contexts a message's schema may be in. No I/O.
//!
//! A message has only its schema's number, and each context counts by itself. The subjects that a number
//! is registered under are the only record of which topics it is for.

/// A subject's context, such as `:.linked:` or nothing for the default one, and its own name.
pub fn split(subject: &str) -> (&str, &str) {
    let end = subject.strip_prefix(":.").and_then(|it| it.find(':'));
    subject.split_at(end.map_or(0, |it| it + ":.:".len()))
}

/// Whether a schema under `subject` may have written messages whose subject by their topic is `own`.
/// A subject that is named after a record can serve any topic.
pub fn may_serve(subject: &str, own: &str) -> bool {
    let name = split(subject).1;
    name == own || !(name.ends_with("-key") || name.ends_with("-value"))
}

/// A reference is to its schema's context, unless it names another.
pub fn qualified(context: &str, subject: &str) -> String {
    match split(subject).0 {
        "" => format!("{context}{subject}"),
        _ => subject.into(),
    }
}
