//! Which column each field of a record fills, at any depth.

use skewproof_query::Stream;

/// The names that matter in one object.
#[derive(Default)]
pub struct Names(Vec<Name>);

pub struct Name {
    pub text: String,
    /// The columns that take the field's value.
    pub columns: Vec<usize>,
    /// The names that matter inside it.
    pub inner: Names,
    /// Whether a path that the option `fields` gives leads into it. Other paths are only dots in columns' names.
    pub is_declared: bool,
}

impl Names {
    /// As the stream's definition says. A nested field is also found under its names joined by dots,
    /// which is how a flat format has it.
    pub fn declared(stream: &Stream) -> Self {
        let mut names = Self::default();
        for (at, column) in stream.columns.iter().enumerate() {
            let path = stream.mapping.path_of(&column.name);
            if let [outer @ .., last] = &path[..]
                && !outer.is_empty()
            {
                let inner = (outer.iter()).fold(&mut names, |it, name| &mut it.entry(name).inner);
                inner.entry(last).columns.push(at);
                names.entry(outer[0]).is_declared |=
                    stream.mapping.paths.contains_key(&column.name);
            }
            names.entry(&path.join(".")).columns.push(at);
        }
        names
    }

    /// Each column's own.
    pub fn of_columns(stream: &Stream) -> Self {
        let mut names = Self::default();
        for (at, column) in stream.columns.iter().enumerate() {
            names.entry(&column.name).columns.push(at);
        }
        names
    }

    /// Adds each column's own, after the [mark](super::COLUMN_MARK).
    pub fn with_marked_columns(mut self, stream: &Stream) -> Self {
        for (at, column) in stream.columns.iter().enumerate() {
            let marked = format!("{}{}", super::COLUMN_MARK, column.name);
            self.entry(&marked).columns.push(at);
        }
        self
    }

    fn entry(&mut self, text: &str) -> &mut Name {
        let at = self.position(text).unwrap_or_else(|| {
            self.0.push(Name {
                text: text.into(),
                columns: Vec::new(),
                inner: Self::default(),
                is_declared: false,
            });
            self.0.len() - 1
        });
        &mut self.0[at]
    }

    fn position(&self, text: &str) -> Option<usize> {
        self.0.iter().position(|it| it.text == text)
    }

    pub fn all(&self) -> &[Name] {
        &self.0
    }

    /// Whether `test` holds of every column that these names fill, at any depth.
    pub fn fill_only(&self, test: &impl Fn(usize) -> bool) -> bool {
        (self.0.iter()).all(|it| it.columns.iter().all(|at| test(*at)) && it.inner.fill_only(test))
    }

    /// The most columns that one part of a record fills.
    pub fn most_copies(&self) -> usize {
        let copies = self
            .0
            .iter()
            .map(|it| it.columns.len() + it.inner.most_copies());
        copies.max().unwrap_or(0)
    }

    /// A name and its place, which is most often `guess`. As in SQL, one that matches none is tried in
    /// lower case.
    pub fn find(&self, text: &str, guess: usize) -> Option<(usize, &Name)> {
        if let Some(name) = self.0.get(guess).filter(|it| it.text == text) {
            return Some((guess, name));
        }
        let may_fold = || {
            text.bytes()
                .any(|it| it.is_ascii_uppercase() || !it.is_ascii())
        };
        let folded = || may_fold().then(|| self.position(&text.to_lowercase()))?;
        let at = self.position(text).or_else(folded)?;
        Some((at, &self.0[at]))
    }
}
