//! Searches for a regular expression in steps between which a view can pause.
//!
//! It finds what the `regex` crate finds, by following all the paths through the same automaton at once,
//! in order of preference (a Pike VM). That is often far slower, so it is used only when
//! [no thread is free](super::long_calls).

use std::rc::Rc;

use regex_automata::nfa::thompson::{NFA, State};
use regex_automata::util::primitives::StateID;
use regex_automata::util::syntax;

use super::long_calls::Progress;
use super::pattern::Groups;

pub(super) struct Stepwise {
    automaton: NFA,
}

/// Where a path has passed the start and the end of each group.
type Marks = Rc<Vec<Option<usize>>>;
/// The states that are reached at one place of the text, best first.
type Paths = Vec<(StateID, Marks)>;

struct Search<'a> {
    automaton: &'a NFA,
    text: &'a [u8],
    /// For each state, the latest place at which it was reached.
    reached_at: Vec<usize>,
    /// What [`Search::follow`] has yet to visit.
    pending: Paths,
}

impl Stepwise {
    /// `pattern` is in the syntax of the `regex` crate.
    pub fn new(pattern: &str) -> Option<Self> {
        let syntax = syntax::Config::new().dot_matches_new_line(true);
        let automaton = NFA::compiler().syntax(syntax).build(pattern).ok()?;
        Some(Self { automaton })
    }

    /// The groups of the first match that starts at `from` or later. If `any_will_do`, they are
    /// those of the match that ends first.
    pub fn find(
        &self,
        text: &str,
        from: usize,
        any_will_do: bool,
        progress: &mut Progress,
    ) -> Option<Groups> {
        let automaton = &self.automaton;
        let mut search = Search {
            automaton,
            text: text.as_bytes(),
            reached_at: vec![usize::MAX; automaton.states().len()],
            pending: Paths::new(),
        };
        progress.add(search.reached_at.len());
        let unmarked = Rc::new(vec![None; automaton.group_info().slot_len()]);
        let (mut paths, mut next, mut found) = (Paths::new(), Paths::new(), None);
        for at in from..=text.len() {
            if found.is_none() && text.is_char_boundary(at) {
                progress.add(search.follow(
                    automaton.start_anchored(),
                    unmarked.clone(),
                    at,
                    &mut paths,
                ));
            }
            for (state, marks) in paths.drain(..) {
                let after = match (automaton.state(state), search.text.get(at)) {
                    (State::Match { .. }, _) => {
                        found = Some(marks);
                        break;
                    }
                    (State::ByteRange { trans }, Some(&byte)) => {
                        trans.matches_byte(byte).then_some(trans.next)
                    }
                    (State::Sparse(ways), Some(&byte)) => ways.matches_byte(byte),
                    (State::Dense(ways), Some(&byte)) => ways.matches_byte(byte),
                    _ => None,
                };
                progress
                    .add(after.map_or(1, |after| search.follow(after, marks, at + 1, &mut next)));
            }
            if found.is_some() && (any_will_do || next.is_empty()) {
                break;
            }
            std::mem::swap(&mut paths, &mut next);
        }
        let group = |ends: &[Option<usize>]| Some(ends[0]?..ends[1]?);
        Some(found?.chunks(2).map(group).collect())
    }
}

impl Search<'_> {
    /// Adds to `paths` the states that `state` leads to without reading anything, unless a better
    /// path has reached them. Returns how many steps that took.
    fn follow(&mut self, state: StateID, marks: Marks, at: usize, paths: &mut Paths) -> usize {
        let (pending, mut steps) = (&mut self.pending, 0);
        pending.push((state, marks));
        while let Some((state, mut marks)) = pending.pop() {
            steps += 1;
            if std::mem::replace(&mut self.reached_at[state.as_usize()], at) == at {
                continue;
            }
            match self.automaton.state(state) {
                State::Look { look, next } => {
                    let holds = self.automaton.look_matcher().matches(*look, self.text, at);
                    pending.extend(holds.then_some((*next, marks)));
                }
                State::Union { alternates } => {
                    pending.extend(alternates.iter().rev().map(|it| (*it, marks.clone())));
                }
                State::BinaryUnion { alt1, alt2 } => {
                    pending.extend([(*alt2, marks.clone()), (*alt1, marks)]);
                }
                State::Capture { next, slot, .. } => {
                    Rc::make_mut(&mut marks)[slot.as_usize()] = Some(at);
                    pending.push((*next, marks));
                }
                _ => paths.push((state, marks)),
            }
        }
        steps
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::pattern::Pattern;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]

        #[test]
        fn it_finds_what_the_crate_finds(
            written in r"((\(ITEMS\)|\(ITEMS\|ITEMS\)|a|b|é|\.|\\w|\[\^a\])(\*|\+|\?|\*\?|\{1,3\}){0,1}|\^|\$|\\y){1,5}",
            items in proptest::collection::vec(r"((a|b|é|\.)(\*|\+|\?){0,1}){1,2}", 10),
            text in "[abAé \n]{0,12}",
            ignore_case: bool,
        ) {
            let written = items.iter().fold(written, |it, item| it.replacen("ITEMS", item, 1));
            let fast = Pattern::new(&written, ignore_case).unwrap();
            let slow = fast.stepwise().unwrap();
            let results = |it: &Pattern| {
                let replaced = [false, true].map(|all| it.replace(&text, r"<\&|\1|\2>", all));
                (it.is_match(&text), it.extract(&text), replaced)
            };
            prop_assert_eq!(results(&slow), results(&fast), "{}", written);
        }
    }
}
