//! Keeps the root factor of a [ranked](Ranking) view equal to the leading rows of each group.
//!
//! One relation stores all the cell's rows, joined as in any view. Here they are also kept in order,
//! divided into the *leaders*, whose ranks among the cell's rows are within the limit, and the *reserve*.
//! Only the leaders are copied to the root factor, so other views never look at the rest. A row that has
//! a failure is copied too, since more rows than are needed do no harm.
//!
//! **Invariant:** within a group, every leader comes before every row of the reserve.
//!
//! A change within the reserve takes logarithmic time. After any other, the group's leaders are counted
//! again, and rows cross the border in either direction.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};
use std::sync::Arc;

use skewproof_query::{Ranking, Value, View};

use crate::Cell;
use crate::plan::Relation;
use crate::storage::{Block, STRIDE};

/// About what an ordered map takes for each row. The text is shared with the cell's dictionary.
const ROW_BYTES: usize = 3 * size_of::<(Arc<str>, Stored)>() / 2;

/// Whether a view is ranked and has no reserve. If its rows are records that never leave, one that has
/// lost the lead can never regain it, under this plan or another, and so is dropped.
pub(crate) fn keeps_only_leaders(view: &View) -> bool {
    view.ranking().is_some()
        && view.aliases.len() == 1
        && !view.can_lose_rows(0)
        && view.keys.iter().all(|key| key.as_column().is_some())
}

/// The rows of all groups, by their packed texts, which start with their groups.
#[derive(Default)]
pub(crate) struct Leaders {
    leaders: BTreeMap<Arc<str>, Stored>,
    reserve: BTreeMap<Arc<str>, Stored>,
}

/// A row of the relation's table, and how many copies it stands for.
#[derive(Clone, Copy)]
struct Stored {
    row: u32,
    copies: u64,
}

/// What some changes have done to the leaders.
#[derive(Default)]
struct Outcome {
    /// Some rows, each with whether it leads. Later entries win.
    judged: Vec<(u32, bool)>,
    /// The rows that have been dropped for good.
    dropped: Vec<u32>,
}

impl Leaders {
    pub fn bytes(&self) -> usize {
        (self.leaders.len() + self.reserve.len()) * ROW_BYTES
    }

    /// Notes how many copies there now are of a row. Returns whether it is, or was, among the leaders.
    fn update(&mut self, group: &str, text: &Arc<str>, stored: Stored) -> bool {
        let earlier = (Included(group), Included(&**text));
        let is_reserved = self.reserve.range::<str, _>(earlier).next().is_some();
        let rows = match is_reserved {
            true => &mut self.reserve,
            false => &mut self.leaders,
        };
        match stored.copies {
            0 => rows.remove(text),
            _ => rows.insert(text.clone(), stored),
        };
        !is_reserved
    }

    /// Moves the border of one group to where it belongs.
    fn settle(&mut self, ranking: Ranking, group: &str, has_reserve: bool, outcome: &mut Outcome) {
        let mut ranker = ranking.ranker();
        let mut is_beyond = |(text, stored): &(&Arc<str>, &Stored)| {
            skewproof_slice::spend(1);
            ranker.rank(text, stored.copies).is_none()
        };
        let owned = |(text, stored): (&Arc<str>, &Stored)| (text.clone(), *stored);
        let demoted = rows_of(&self.leaders, group).skip_while(|row| !is_beyond(row));
        let demoted = Vec::from_iter(demoted.map(owned));
        if demoted.is_empty() {
            let promoted = rows_of(&self.reserve, group).take_while(|row| !is_beyond(row));
            for (text, stored) in Vec::from_iter(promoted.map(owned)) {
                self.reserve.remove(&text);
                self.leaders.insert(text, stored);
                outcome.judged.push((stored.row, true));
            }
        }
        for (text, stored) in demoted {
            self.leaders.remove(&text);
            outcome.judged.push((stored.row, false));
            match has_reserve {
                true => drop(self.reserve.insert(text, stored)),
                false => outcome.dropped.push(stored.row),
            }
        }
    }
}

fn rows_of<'a>(
    rows: &'a BTreeMap<Arc<str>, Stored>,
    group: &'a str,
) -> impl Iterator<Item = (&'a Arc<str>, &'a Stored)> {
    let later = rows.range::<str, _>((Included(group), Unbounded));
    later.take_while(move |(text, _)| text.starts_with(group))
}

impl Cell {
    /// Carries the edits of `relation`, the operand of the last node, to the root factor.
    pub(super) fn rank_changes(&mut self, ranking: Ranking, relation: usize, node: usize) {
        let program = Arc::clone(&self.program);
        let (Relation { layout, place, .. }, node) =
            (&*program.relations[relation], &program.nodes[node]);
        let (table, text_at) = (
            node.sources[0].table,
            program.key_columns[program.view.group_keys],
        );
        let (mut outcome, mut unsettled, mut emptied) =
            (Outcome::default(), Vec::new(), Vec::new());
        for row in self.upkeep[relation].changes.take() {
            skewproof_slice::spend(8);
            let words = self.tables[table].rows.words(row);
            let payload = &words[place.words..];
            emptied.extend((!layout.holds_any(payload)).then_some(row));
            let copies = u64::try_from(layout.count(payload, 0)).unwrap_or(u64::MAX);
            let mut leads = false;
            if let Some(Value::Text(text)) = self.dictionary.boxes().get(words[text_at]) {
                let group = ranking.group_of(text);
                leads = self.leaders.update(group, text, Stored { row, copies });
                unsettled.extend(leads.then_some(group));
            }
            if leads || layout.can_fail() {
                outcome.judged.push((row, leads));
            }
        }
        unsettled.sort_unstable();
        unsettled.dedup();
        let has_reserve = !keeps_only_leaders(&program.view);
        for group in unsettled {
            (self.leaders).settle(ranking, group, has_reserve, &mut outcome);
        }
        self.show(outcome.judged, relation, node.output);
        for rows in outcome.dropped.chunks(STRIDE) {
            (self.target(relation).0).edit(rows, |_, stored| stored.words[0] = 0);
        }
        emptied.extend(self.upkeep[relation].changes.take());
        self.tables[table].queue_vacancies(emptied.into_iter(), 0);
        self.tables[table].update_lookups();
    }

    /// Copies the rows of `relation` that lead or have failed to the `root`, and empties the others there.
    fn show(&mut self, mut judged: Vec<(u32, bool)>, relation: usize, root: usize) {
        judged.reverse();
        judged.sort_by_key(|(row, _)| *row);
        judged.dedup_by_key(|(row, _)| *row);
        let Relation { layout, place, .. } = &*self.program.relations[relation];
        let (place, payload_words) = (*place, layout.width().words);
        let mut copies = Block::new(place + layout.width());
        for (row, leads) in judged {
            let stored = self.table(relation).rows.get(row).first(copies.width);
            let (key, payload) = stored.words.split_at(place.words);
            if (leads && layout.holds_any(payload)) || layout.failures(payload).next().is_some() {
                copies.push(stored);
            // Most new rows lose the lead in the batch that brings them, and are never seen.
            } else if self.table(root).find(key).is_some() {
                copies.push(stored);
                copies.row_mut(copies.batch().len() - 1).words[place.words..].fill(0);
            }
        }
        for copies in copies.batch().chunks(STRIDE) {
            let (mut target, found) = (self.target(root).0, &mut [0; STRIDE]);
            let found = target.table_mut().locate(copies, found);
            target.edit(found, |at, stored| {
                stored.words[..payload_words].copy_from_slice(copies.row(at).after(place).words);
            });
        }
    }
}
