//! A view's changes as a stream, which is how one view reads another.
//!
//! The *derived stream* of a view has the view's id, name and columns. At each version, its records
//! are the rows that the view has gained, with positive weights, and those that it has lost, with
//! negative ones. It is not logged, because it follows from the view's own input.
//!
//! A view can only read views that existed before it, so ascending ids are an order in which every
//! view comes after its sources.

use std::collections::BTreeSet;

use crate::{Shape, Stream, View};

impl View {
    /// The view's derived stream.
    pub fn as_stream(&self) -> Stream {
        Stream {
            id: self.id,
            name: self.name.clone(),
            columns: self.visible_columns().to_vec(),
            lengths: Vec::new(),
            mapping: Default::default(),
            topic: None,
            retention_micros: None,
            is_signed: true,
            has_small_weights: matches!(self.shape, Shape::Grouped | Shape::Total)
                || self.has_few_combinations(),
            table: None,
            sql: String::new(),
            branches: Vec::new(),
            past: Default::default(),
        }
    }

    /// The aliases that read other views, each with the id of its view. A union comes once for each
    /// branch.
    pub fn derived_aliases(&self) -> impl Iterator<Item = (usize, u64)> {
        (self.inputs()).filter_map(|input| Some((input.alias, input.stream.view()?)))
    }

    /// The ids of the views that it reads directly.
    pub fn sources(&self) -> BTreeSet<u64> {
        self.derived_aliases().map(|(_, view)| view).collect()
    }

    /// Whether any of its aliases reads another view.
    pub fn reads_views(&self) -> bool {
        self.derived_aliases().next().is_some()
    }

    /// The streams that it reads from the log, once for each input.
    pub fn logged_streams(&self) -> impl Iterator<Item = &Stream> {
        let streams = self.streams().map(|stream| &**stream);
        streams.filter(|stream| stream.view().is_none())
    }
}

impl Stream {
    /// Whether a BIGINT is certain to count its records, with all their copies.
    pub fn has_few_records(&self) -> bool {
        !self.is_signed || self.has_small_weights
    }

    /// The id of the view whose changes these are, if this is a derived stream. Logged records
    /// never leave, so every signed stream is one, or a union of them.
    pub fn view(&self) -> Option<u64> {
        self.is_signed.then_some(self.id)
    }
}
