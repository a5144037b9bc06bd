//! The alternative to merging on read: at each version, cells send the changed parts of spanning
//! groups to one owner per group. Owners then hold whole rows, which a gateway reads in one round.

use std::hash::BuildHasher;
use std::ops::ControlFlow;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use skewproof_aggregate::{Group, Partial};
use skewproof_join::Entry;
use skewproof_query::{Row, Value, View};
use skewproof_serve::Cells;

use crate::support::{Grid, cpu_time};

#[derive(Default)]
struct Owned {
    parts: Vec<(usize, Partial)>,
    row: Option<Row>,
    is_stale: bool,
}

pub struct Owners(Vec<HashMap<Row, Owned, FixedState>>);

fn span(grid: &Grid, view: &View, entry: Entry<'_>, known: &mut Vec<(usize, u64)>) -> usize {
    let variables = view
        .keys
        .iter()
        .enumerate()
        .filter_map(|(index, key)| Some((index, key.as_column()?)));
    known.clear();
    known.extend(
        variables.map(|(index, variable)| (variable, entry.key_value(index).fingerprint())),
    );
    grid.plan().span(known)
}

impl Owners {
    pub fn new(grid: &Grid) -> Self {
        let mut owners = Self(grid.cells.iter().map(|_| HashMap::default()).collect());
        crate::print("fill the owners", &owners.hop(grid, None));
        owners
    }

    /// Gives the parts, frames and kB sent, then the ms spent by senders and by owners. Only
    /// frames with parts in them count, although an owner must hear from every cell to go on.
    pub fn hop(&mut self, grid: &Grid, since: Option<u64>) -> [f64; 5] {
        let view = grid.program.view();
        let start = cpu_time();
        let mut inboxes = vec![Vec::new(); self.0.len()];
        let (mut parts, mut known) = (0, Vec::new());
        for (sender, cell) in grid.cells.iter().enumerate() {
            let mut frames = vec![Vec::new(); self.0.len()];
            let reading = cell.at(grid.version()).expect("sealed");
            reading.changed_since(since.unwrap_or(0), &[], |entry| {
                if span(grid, view, entry, &mut known) > 1 {
                    let key = entry.key();
                    let frame =
                        &mut frames[FixedState::default().hash_one(&key) as usize % self.0.len()];
                    *frame = postcard::to_extend(&(key, entry.partial()), std::mem::take(frame))
                        .expect("encodes");
                    parts += 1;
                }
                ControlFlow::Continue(())
            });
            for (inbox, frame) in inboxes
                .iter_mut()
                .zip(frames)
                .filter(|(_, frame)| !frame.is_empty())
            {
                inbox.push((sender, frame));
            }
        }
        let sent = cpu_time() - start;
        for (groups, inbox) in self.0.iter_mut().zip(&inboxes) {
            receive(view, groups, inbox);
        }
        let frames = inboxes.iter().flatten();
        [
            f64::from(parts),
            frames.clone().count() as f64,
            frames.map(|(_, frame)| frame.len()).sum::<usize>() as f64 / 1e3,
            sent.as_secs_f64() * 1e3,
            (cpu_time() - start - sent).as_secs_f64() * 1e3,
        ]
    }

    /// Checks that the owners agree with these rows, whose first columns are their keys.
    pub fn check(&self, rows: Vec<Row>, grid: &Grid) {
        let width = grid.program.view().group_keys;
        let owned = |key: &[Value]| self.0.iter().find_map(|groups| groups.get(key));
        let spanning = rows
            .iter()
            .filter_map(|row| Some((row, owned(&row[..width])?)));
        let checked = spanning
            .inspect(|(row, owned)| assert_eq!(Some(*row), owned.row.as_ref()))
            .count();
        let groups = self.0.iter().flat_map(HashMap::values);
        let (count, parts) = (
            groups.clone().count(),
            groups.map(|group| group.parts.len()).sum::<usize>(),
        );
        println!("owners hold {parts} parts of {count} groups, and agree on {checked} top rows");
    }
}

fn receive(view: &View, groups: &mut HashMap<Row, Owned, FixedState>, inbox: &[(usize, Vec<u8>)]) {
    let mut stale = Vec::new();
    for (sender, frame) in inbox {
        let mut rest = &frame[..];
        while !rest.is_empty() {
            let (key, partial): (Row, Partial);
            ((key, partial), rest) = postcard::take_from_bytes(rest).expect("decodes");
            let group = groups.entry_ref(&key).or_default();
            match group.parts.iter_mut().find(|(cell, _)| cell == sender) {
                Some(part) => part.1 = partial,
                None => group.parts.push((*sender, partial)),
            }
            if !std::mem::replace(&mut group.is_stale, true) {
                stale.push(key);
            }
        }
    }
    for key in stale {
        let group = groups.get_mut(&key).expect("just changed");
        let mut merged = Group::empty(view);
        group
            .parts
            .iter()
            .for_each(|(_, part)| merged.partial.merge(part));
        group.row = merged
            .finish(view, &key)
            .expect("no errors")
            .map(|(row, _)| row);
        group.is_stale = false;
    }
}
