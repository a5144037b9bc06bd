//! Regular expressions, translated from PostgreSQL's syntax to that of the `regex` crate.
//!
//! Only constructs that mean the same in both are translated, and any other is refused. Classes and
//! case follow the C locale, so they know only ASCII.
//!
//! The two engines always agree on *whether* a text matches. They can disagree on *which part*,
//! because PostgreSQL takes the longest match and the crate takes the first that it prefers. They
//! agree on a *chain*: a pattern without alternatives, lazy repeats or repeated groups. Two matches
//! of a chain that cross each other can be spliced, so the greediest match is also the longest, in
//! each of its groups. Functions that use the matched part accept only chains.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::fmt::Write;
use std::ops::Range;
use std::rc::Rc;
use std::str::Chars;

use regex::{Regex, RegexBuilder};

use super::long_calls::Progress;
use super::stepwise::Stepwise;
use super::string::checked_length;
use crate::{SqlError, Value};

const CACHED_PATTERNS: usize = 32;
const MAX_COMPILED_BYTES: usize = 1 << 20;
/// Translating and parsing take a thousand times a pattern's length, before its size is known.
const MAX_WRITTEN_BYTES: usize = 64 << 10;
/// No function can name a later group, and a search needs memory for each group in each state.
const MAX_CAPTURES: usize = 9;

/// The first and the last character of each range.
type Ranges = Vec<(char, char)>;
/// Where a match lies in the text, and then each of its groups.
pub(super) type Groups = Vec<Option<Range<usize>>>;

pub(super) struct Pattern {
    written: String,
    ignore_case: bool,
    regex: Regex,
    /// Searches in place of `regex`, if there is one.
    stepwise: Option<Stepwise>,
    is_chain: bool,
    /// About the most states that a search can be in at one place of a text.
    pub states: usize,
}

/// A pattern in the syntax of the `regex` crate. The other fields are those of [`Pattern`].
struct Translated {
    text: String,
    is_chain: bool,
    states: usize,
}

thread_local! {
    /// The latest patterns, so that one is not compiled again for each row.
    static CACHE: RefCell<VecDeque<Rc<Pattern>>> = const { RefCell::new(VecDeque::new()) };
}

impl Pattern {
    pub fn new(written: &str, ignore_case: bool) -> Result<Rc<Self>, SqlError> {
        CACHE.with_borrow_mut(|cache| {
            let is_same =
                |known: &&Rc<Self>| known.written == written && known.ignore_case == ignore_case;
            if let Some(known) = cache.iter().find(is_same) {
                return Ok(known.clone());
            }
            let compiled = translate(written, ignore_case).and_then(|translated| {
                let mut builder = RegexBuilder::new(&translated.text);
                builder
                    .dot_matches_new_line(true)
                    .size_limit(MAX_COMPILED_BYTES);
                let (written, regex) = (written.into(), builder.build().ok()?);
                Some(Rc::new(Self {
                    written,
                    ignore_case,
                    regex,
                    stepwise: None,
                    is_chain: translated.is_chain,
                    states: translated.states,
                }))
            });
            let pattern = compiled.ok_or_else(|| {
                SqlError::unsupported(format_args!("the regular expression '{written:.200}'"))
            })?;
            cache.truncate(CACHED_PATTERNS - 1);
            cache.push_front(pattern.clone());
            Ok(pattern)
        })
    }

    /// The same pattern, whose searches are slower but can be paused.
    pub fn stepwise(&self) -> Option<Self> {
        Some(Self {
            written: self.written.clone(),
            regex: self.regex.clone(),
            stepwise: Some(Stepwise::new(self.regex.as_str())?),
            ..*self
        })
    }

    pub fn is_match(&self, text: &str) -> bool {
        match &self.stepwise {
            Some(it) => it.find(text, 0, true, &mut Progress::default()).is_some(),
            None => self.regex.is_match(text),
        }
    }

    /// The first match that starts at `from` or later.
    fn find(&self, text: &str, from: usize, progress: &mut Progress) -> Option<Groups> {
        if let Some(stepwise) = &self.stepwise {
            return stepwise.find(text, from, false, progress);
        }
        let groups = self.regex.captures_at(text, from)?;
        Some(groups.iter().map(|group| Some(group?.range())).collect())
    }

    /// What the first group matches, or the whole pattern if it has no group.
    pub fn extract(&self, text: &str) -> Result<Value, SqlError> {
        let group = usize::from(self.regex.captures_len() > 1);
        self.require_chain()?;
        let groups = self.find(text, 0, &mut Progress::default());
        let found = groups.and_then(|groups| groups[group].clone());
        Ok(found.map_or(Value::Null, |found| text[found].into()))
    }

    /// The array of what each group matches, or of what the whole pattern does if it has no group.
    pub fn groups(&self, text: &str) -> Result<Value, SqlError> {
        self.require_chain()?;
        if self.regex.captures_len() > MAX_CAPTURES
            && self.written.matches('(').count() > MAX_CAPTURES
        {
            return Err(SqlError::unsupported(format_args!(
                "regexp_match with more than {MAX_CAPTURES} groups"
            )));
        }
        let Some(groups) = self.find(text, 0, &mut Progress::default()) else {
            return Ok(Value::Null);
        };
        let groups = groups
            .into_iter()
            .skip(usize::from(self.regex.captures_len() > 1));
        Ok(Value::Array(
            groups
                .map(|it| it.map_or(Value::Null, |found| text[found].into()))
                .collect(),
        ))
    }

    /// In the replacement, `\1` to `\9` are groups, and `\&` is the whole match.
    pub fn replace(&self, text: &str, replacement: &str, all: bool) -> Result<Value, SqlError> {
        self.require_chain()?;
        let (mut result, mut copied, mut progress) = (String::new(), 0, Progress::default());
        let mut from = Some(0);
        while let Some(groups) = from.and_then(|from| self.find(text, from, &mut progress))
            && let Some(found) = &groups[0]
        {
            result.push_str(&text[copied..found.start]);
            if self.stepwise.is_some() {
                progress.add(replacement.len());
            }
            let mut chars = replacement.chars();
            while let Some(next) = chars.next() {
                let group = |index: usize| {
                    groups
                        .get(index)
                        .cloned()
                        .flatten()
                        .map_or("", |group| &text[group])
                };
                match (next == '\\').then(|| chars.next()).flatten() {
                    Some('&') => result.push_str(group(0)),
                    Some(digit @ '1'..='9') => {
                        result.push_str(group(digit as usize - '0' as usize))
                    }
                    Some('\\') | None => result.push(next),
                    Some(other) => result.extend([next, other]),
                }
                checked_length(result.len())?;
            }
            copied = found.end;
            let step = if found.is_empty() {
                text[copied..].chars().next().map(char::len_utf8)
            } else {
                Some(0)
            };
            from = step.filter(|_| all).map(|step| copied + step);
        }
        Ok((result + &text[copied..]).as_str().into())
    }

    fn require_chain(&self) -> Result<(), SqlError> {
        self.is_chain.then_some(()).ok_or_else(|| {
            SqlError::unsupported(format_args!(
                "extracting or replacing with '{}', which has alternatives, a lazy repeat or a repeated group,",
                self.written
            ))
        })
    }
}

fn translate(written: &str, ignore_case: bool) -> Option<Translated> {
    if written.len() > MAX_WRITTEN_BYTES {
        return None;
    }
    // The states so far, those before the latest item, and those before each open group.
    let (mut states, mut before_item, mut before_groups) = (0_usize, 0, Vec::new());
    let mut captures = 0;
    let (mut chars, mut out) = (written.chars(), String::new());
    let (mut is_chain, mut is_repeatable) = (true, false);
    while let Some(next) = chars.next() {
        let is_bound = next == '{' && chars.as_str().starts_with(|c: char| c.is_ascii_digit());
        if is_bound || "*+?".contains(next) {
            is_chain &= !out.ends_with(')');
            out.push(std::mem::take(&mut is_repeatable).then_some(next)?);
            if is_bound {
                let counts = bound(&mut chars)?;
                let copies = counts
                    .split([',', '}'])
                    .flat_map(str::parse::<usize>)
                    .max()?;
                let item = (states - before_item).checked_mul(copies.max(1))?;
                states = before_item.checked_add(item)?;
                out += &counts;
            }
            is_chain &= !eat(&mut chars, "?");
            continue;
        }
        is_repeatable = !"(|^$".contains(next);
        is_chain &= next != '|';
        before_item = states;
        match next {
            '(' => before_groups.push(states),
            ')' => before_item = before_groups.pop()?,
            _ => states = states.checked_add(1)?,
        }
        match next {
            '(' if eat(&mut chars, "?:") || captures == MAX_CAPTURES => out.push_str("(?:"),
            '(' => {
                captures += 1;
                out.push(next);
            }
            ')' | '|' | '^' | '$' | '.' => out.push(next),
            '[' => {
                let is_negated = eat(&mut chars, "^");
                write_set(&mut out, &bracket(&mut chars)?, is_negated, ignore_case);
            }
            '\\' if eat(&mut chars, "y") => {
                out.push_str(r"(?-u:\b)");
                is_repeatable = false;
            }
            '\\' => {
                let letter = chars.next()?;
                let is_negated = "DSW".contains(letter);
                let letter = if is_negated {
                    letter.to_ascii_lowercase()
                } else {
                    letter
                };
                write_set(&mut out, &escape(letter)?, is_negated, ignore_case);
            }
            plain => write_set(&mut out, &[(plain, plain)], false, ignore_case),
        }
    }
    Some(Translated {
        text: out,
        is_chain,
        states,
    })
}

fn eat(chars: &mut Chars, prefix: &str) -> bool {
    let rest = chars.as_str().strip_prefix(prefix);
    rest.map(|rest| *chars = rest.chars()).is_some()
}

/// The rest of `{m}`, `{m,}` or `{m,n}`.
fn bound(chars: &mut Chars) -> Option<String> {
    let (counts, rest) = chars.as_str().split_once('}')?;
    *chars = rest.chars();
    let is_count =
        |count: &str| count.is_empty() || (count.parse::<u8>().is_ok() && !count.starts_with('+'));
    counts
        .splitn(2, ',')
        .all(is_count)
        .then(|| format!("{counts}}}"))
}

/// The rest of a set in brackets.
fn bracket(chars: &mut Chars) -> Option<Ranges> {
    let mut set = Ranges::new();
    loop {
        let item = match chars.next()? {
            ']' if !set.is_empty() => return Some(set),
            '[' if eat(chars, ":") => {
                let (name, rest) = chars.as_str().split_once(":]")?;
                *chars = rest.chars();
                class(name)?
            }
            '[' if chars.as_str().starts_with(['.', '=']) => return None,
            '\\' => escape(chars.next()?)?,
            '-' if !set.is_empty() && !chars.as_str().starts_with(']') => return None,
            plain => vec![(plain, plain)],
        };
        match item[..] {
            [(first, same)]
                if first == same && !chars.as_str().starts_with("-]") && eat(chars, "-") =>
            {
                set.push((
                    first,
                    chars
                        .next()
                        .filter(|&last| last >= first && !"[\\".contains(last))?,
                ));
            }
            _ => set.extend(item),
        }
    }
}

fn escape(letter: char) -> Option<Ranges> {
    let plain = match letter {
        'd' => return class("digit"),
        's' => return class("space"),
        'w' => return class("word"),
        'n' => '\n',
        'r' => '\r',
        't' => '\t',
        _ if letter.is_alphanumeric() => return None,
        _ => letter,
    };
    Some(vec![(plain, plain)])
}

fn class(name: &str) -> Option<Ranges> {
    Some(match name {
        "digit" => vec![('0', '9')],
        "lower" => vec![('a', 'z')],
        "upper" => vec![('A', 'Z')],
        "alpha" => vec![('A', 'Z'), ('a', 'z')],
        "alnum" => vec![('0', '9'), ('A', 'Z'), ('a', 'z')],
        "word" => vec![('0', '9'), ('A', 'Z'), ('a', 'z'), ('_', '_')],
        "xdigit" => vec![('0', '9'), ('A', 'F'), ('a', 'f')],
        "space" => vec![('\t', '\r'), (' ', ' ')],
        _ => return None,
    })
}

fn write_set(out: &mut String, set: &[(char, char)], is_negated: bool, ignore_case: bool) {
    let holds = |letter: char| {
        set.iter()
            .any(|&(first, last)| (first..=last).contains(&letter))
    };
    let letters = ('a'..='z').map(|letter| [letter, letter.to_ascii_uppercase()]);
    let both_cases = letters.filter(|pair| ignore_case && pair.iter().any(|&letter| holds(letter)));
    out.push_str(if is_negated { "[^" } else { "[" });
    for (first, last) in set
        .iter()
        .copied()
        .chain(both_cases.flatten().map(|letter| (letter, letter)))
    {
        // Writing to memory does not fail.
        let _ = write!(
            out,
            r"\x{{{:x}}}-\x{{{:x}}}",
            u32::from(first),
            u32::from(last)
        );
    }
    out.push(']');
}
