//! Orders a commit's steps so that, wherever it stops, no row that it was moving is lost.
//!
//! A statement that reads one relation and writes another has made a *copy*. The invariant is that the
//! step which saves a copy comes before every step that may overwrite, delete or drop its original.
//! Subject to that, the steps keep the transaction's order. If no order would do, none is taken.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skewproof_query::SqlError;

use super::draft::Definition;
use super::unsaved;
use super::written::{Place, Written};

pub(super) enum Step {
    Define(Arc<Definition>),
    Save(Box<Written>),
}

/// Steps, known by their places, and which must come before which.
#[derive(Default)]
struct Precedence {
    followers: BTreeMap<Place, BTreeSet<Place>>,
    /// How many steps each one still waits for.
    waits: BTreeMap<Place, usize>,
}

impl Precedence {
    fn require(&mut self, first: Place, then: Place) {
        if first != then && self.followers.entry(first).or_default().insert(then) {
            *self.waits.entry(then).or_default() += 1;
        }
    }

    /// Removes every step that is not in or behind a cycle, always taking the earliest that is free.
    fn drain(mut self, steps: &mut BTreeMap<Place, Step>) -> Vec<Step> {
        let free = steps.keys().filter(|it| !self.waits.contains_key(it));
        let (mut free, mut ordered) = (BTreeSet::from_iter(free.copied()), Vec::new());
        while let Some(place) = free.pop_first() {
            ordered.extend(steps.remove(&place));
            for follower in self.followers.remove(&place).unwrap_or_default() {
                let waits = self.waits.entry(follower).or_default();
                *waits -= 1;
                free.extend((*waits == 0).then_some(follower));
            }
        }
        ordered
    }
}

fn place_of_definition(index: usize) -> Place {
    Place {
        after_definitions: index,
        after_writes: usize::MAX,
    }
}

pub(super) async fn in_order(
    definitions: Vec<Arc<Definition>>,
    mut written: Vec<Written>,
) -> Result<Vec<Step>, SqlError> {
    written.retain(Written::must_be_saved);
    bypass_emptied(&mut written).await?;
    let precedence = precedence(&definitions, &written);
    let saves = (written.into_iter()).map(|it| (it.extent.place, Step::Save(Box::new(it))));
    let places = (0..).map(place_of_definition);
    let defines = places.zip(definitions.into_iter().map(Step::Define));
    let mut steps = BTreeMap::from_iter(saves.chain(defines));
    let ordered = precedence.drain(&mut steps);
    let stuck = Vec::from_iter(steps.values().filter_map(|step| match step {
        Step::Save(written) => Some(format!("\"{}\"", written.stream.name)),
        Step::Define(_) => None,
    }));
    if stuck.is_empty() {
        return Ok(ordered);
    }
    let why = format!(
        "moving rows in a circle among {} is not supported in one transaction, since each is saved \
         by itself and a failure in between could lose them: COMMIT after each move",
        stuck.join(", ")
    );
    Err(unsaved(SqlError::new("0A000", why)))
}

/// A table that keeps none of the rows that it was given holds no copy. Whatever was filled from it does.
async fn bypass_emptied(written: &mut [Written]) -> Result<(), SqlError> {
    for index in 0..written.len() {
        if written[index].sources.is_empty() || written[index].keeps_a_row().await? {
            continue;
        }
        let name = written[index].stream.name.clone();
        let sources = std::mem::take(&mut written[index].sources);
        for other in &mut *written {
            if other.sources.iter().any(|it| it.name == name) {
                other.sources.extend_from_slice(&sources);
                other.sources.sort();
                other.sources.dedup();
            }
        }
    }
    Ok(())
}

fn precedence(definitions: &[Arc<Definition>], written: &[Written]) -> Precedence {
    let mut precedence = Precedence::default();
    // By a relation's name and the place of a statement that harms its rows, the step that does so.
    let mut harms = BTreeMap::new();
    for (index, definition) in definitions.iter().enumerate() {
        let place = place_of_definition(index);
        precedence.require(place_of_definition(index.saturating_sub(1)), place);
        harms.extend((definition.ended.iter()).map(|name| ((name, place), place)));
    }
    for Written { stream, extent, .. } in written {
        harms.extend((extent.last_harm).map(|at| ((&stream.name, at), extent.place)));
    }
    for copy in written {
        let place = copy.extent.place;
        if let Some(earlier) = copy.extent.earlier_definitions.checked_sub(1) {
            precedence.require(place_of_definition(earlier), place);
        }
        let sources = copy.sources.iter().map(|it| (&it.name, it.read_at));
        // Its own records, too, must be saved while it exists.
        for (name, since) in sources.chain([(&copy.stream.name, place)]) {
            let end = (name, place_of_definition(usize::MAX));
            for (_, harm) in harms.range((name, since)..end) {
                precedence.require(place, *harm);
            }
        }
    }
    precedence
}
