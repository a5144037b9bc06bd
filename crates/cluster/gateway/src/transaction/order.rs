//! Divides a commit into *groups* of steps, each of which takes effect wholly or not at all.
//!
//! Most commits are one group. But a materialized view takes time to build and may then fail, so what
//! follows its definition waits for it. Such a commit is ordered so that, wherever it stops, no row is lost:
//!
//! - A statement that reads one relation and writes another has made a *copy*. The step which saves a copy
//!   comes before every step that may overwrite, delete or drop its original.
//! - A table that is dropped and made again gets its new rows in the group that drops it.
//!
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

impl Step {
    fn waits(&self) -> bool {
        matches!(self, Self::Define(it) if it.builds || it.replaces)
    }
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

pub(super) async fn in_groups(
    definitions: Vec<Arc<Definition>>,
    written: Vec<Written>,
) -> Result<Vec<Vec<Step>>, SqlError> {
    // Such views have no history to replay, and a failed build takes nothing away that was there before.
    let is_one_group = !definitions.is_empty()
        && definitions.iter().all(|it| it.is_self_contained)
        && written.iter().all(|it| it.is_new);
    let steps = in_order(definitions, written).await?;
    if is_one_group {
        return Ok(vec![steps]);
    }
    let mut must_join = vec![false; steps.len()];
    for (at, step) in steps.iter().enumerate() {
        let Step::Save(written) = step else { continue };
        let name = &written.stream.name;
        let ends_stored = |step: &Step| matches!(step, Step::Define(it) if !it.replaces && !it.targets.is_empty() && it.ended.contains(name));
        let is_rebuilt = written.is_new && written.has_records();
        let Some(first) = is_rebuilt
            .then(|| steps[..at].iter().rposition(ends_stored))
            .flatten()
        else {
            continue;
        };
        if (steps[first..at].iter()).any(|it| matches!(it, Step::Define(it) if it.replaces)) {
            let why = format!(
                "replacing a view or changing a table's columns between the end of \"{name}\" and its \
                 new rows is not supported, since a failure would leave it empty: fill it first"
            );
            return Err(unsaved(SqlError::new("0A000", why)));
        }
        must_join[first + 1..=at].fill(true);
    }
    let (mut groups, mut is_open) = (Vec::<Vec<Step>>::new(), false);
    for (step, must_join) in steps.into_iter().zip(must_join) {
        let joins = must_join || (is_open && !step.waits());
        is_open = !step.waits() && (is_open || !joins);
        match groups.last_mut().filter(|_| joins) {
            Some(group) => group.push(step),
            None => groups.push(vec![step]),
        }
    }
    Ok(groups)
}

async fn in_order(
    definitions: Vec<Arc<Definition>>,
    mut written: Vec<Written>,
) -> Result<Vec<Step>, SqlError> {
    let precedence = if definitions.iter().any(|it| it.builds || it.replaces) {
        written.retain(Written::must_be_saved);
        bypass_emptied(&mut written).await?;
        precedence(&definitions, &written)
    } else {
        written.retain(Written::has_records);
        Precedence::default()
    };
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
        "moving rows in a circle among {} is not supported in a transaction that also builds a view, \
         since a failure could lose them: COMMIT before or after that",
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
