//! The loads of history that wait for one cell.
//!
//! A source has one load in flight to a cell, and sends it again until it is confirmed. A repeat only
//! changes who is told. So however long the cell takes, it holds one load of each source.

use std::collections::VecDeque;
use std::rc::Rc;

use skewproof_net::Load;

/// Oldest first, each with its newest sender. The load that is being inserted stays here too.
pub struct Loads<Sender>(VecDeque<(Sender, Rc<Load>)>);

impl<Sender> Loads<Sender> {
    pub fn new() -> Self {
        Self(VecDeque::new())
    }

    pub fn add(&mut self, sender: Sender, load: Load) {
        let name = |it: &Load| {
            let takeovers = it.attempt.map(|attempt| attempt.takeovers);
            (it.repartition, it.source, takeovers, it.number)
        };
        match self.0.iter_mut().find(|(_, it)| name(it) == name(&load)) {
            Some((earlier, _)) => *earlier = sender,
            None => self.0.push_back((sender, Rc::new(load))),
        }
    }

    pub fn oldest(&self) -> Option<&Rc<Load>> {
        self.0.front().map(|(_, load)| load)
    }

    pub fn oldest_sender(&self) -> Option<&Sender> {
        self.0.front().map(|(sender, _)| sender)
    }

    /// Forgets the oldest, and returns who awaits its outcome.
    pub fn finish(&mut self) -> Option<Sender> {
        self.0.pop_front().map(|(sender, _)| sender)
    }
}

#[cfg(test)]
mod tests {
    use skewproof_net::SourceAttempt;

    use super::*;

    fn load(source: usize, takeovers: u32, number: u64) -> Load {
        Load {
            cell: 0,
            repartition: None,
            source,
            number,
            attempt: Some(SourceAttempt {
                takeovers,
                is_last: false,
            }),
            pieces: Vec::new(),
        }
    }

    #[test]
    fn a_repeated_load_is_held_once_and_its_last_sender_is_answered() {
        let mut loads = Loads::new();
        for call in 0..100 {
            loads.add(call, load(0, 0, 0));
            loads.add(100 + call, load(1, 0, 0));
        }
        loads.add(200, load(0, 0, 1));
        loads.add(300, load(0, 1, 0));
        let answered = Vec::from_iter(std::iter::from_fn(|| loads.finish()));
        assert_eq!(answered, [99, 199, 200, 300]);
    }
}
