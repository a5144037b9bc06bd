//! The queue of gateways whose definitions keep being outdated.
//!
//! Of two definitions that were compiled against one catalog, only the first in the log counts. A slow
//! gateway, or a long statement, could lose that race for as long as others had definitions to log. So
//! a loser joins this queue, and the others wait for it. That is a courtesy: nothing here refuses a
//! definition, and a gateway that has died delays the others only until its turn ends.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ControlState;

/// A gateway's request that the others log no definition for a while.
#[derive(Clone, Serialize, Deserialize)]
pub struct Turn {
    /// Its name.
    pub gateway: Arc<str>,
    /// How long it needs.
    pub micros: i64,
}

/// Each waiting gateway, in order, with the time at which its turn ends.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Turns(Vec<(Arc<str>, i64)>);

impl Turns {
    /// Notes whether a definition, which asked for `turn`, has taken effect.
    pub fn note(&mut self, turn: Option<Turn>, has_won: bool, now_micros: i64) {
        self.0.retain(|(_, end)| *end > now_micros);
        let Some(turn) = turn else { return };
        match self.0.iter().position(|(it, _)| *it == turn.gateway) {
            Some(place) if has_won => {
                // Those behind it do not gain the time that it has left unused.
                let start = self.0[..place].last().map_or(now_micros, |(_, end)| *end);
                let unused = self.0.remove(place).1.saturating_sub(start);
                (self.0[place..].iter_mut()).for_each(|(_, end)| *end = end.saturating_sub(unused));
            }
            None if !has_won => {
                let start = self.0.last().map_or(now_micros, |(_, end)| *end);
                self.0
                    .push((turn.gateway, start.saturating_add(turn.micros)));
            }
            _ => {}
        }
    }
}

impl ControlState {
    /// Whether no other gateway is waiting to log a definition before the one with this name.
    pub fn is_turn_of(&self, gateway: &str) -> bool {
        let first = self
            .turns
            .0
            .iter()
            .find(|(_, end)| *end > self.clock_micros);
        first.is_none_or(|(first, _)| **first == *gateway)
    }
}
