//! Decides whether there is room to keep a view for a repeated aggregate, and compiles that view.

use skewproof_control::{Command, ControlState, Keep, NewKept, ViewId, timing};
use skewproof_query::{View, ViewOptions};

use crate::trial::try_view;

/// The most kept views that may have cells. Each costs a call to every cell of its source for every version.
const MAX_ACTIVE: usize = 8;
/// The most that are on record, with those that have been suspended.
const MAX_KNOWN: usize = 64;
/// One user may have asked for this many quarters of either.
const QUARTERS_FOR_A_USER: usize = 3;
/// A kept view that holds more is suspended.
const MEMORY_LIMIT_BYTES: u64 = 512 << 20;
const MAX_QUERY_BYTES: usize = 4096;

/// The command that keeps `view` for `request`, or puts off the end of the view that is kept for it,
/// if either is due.
pub fn keeping(state: &ControlState, request: &Keep, view: Option<View>) -> Option<Command> {
    if let Some(id) = state.find_kept(request.source, &request.query) {
        let unused_micros = state
            .clock_micros
            .saturating_sub(state.kept[&id].asked_micros);
        let is_due = unused_micros > timing::KEPT_RENEWED_AFTER.as_micros() as i64;
        return (is_due && state.is_active(id)).then_some(Command::KeepLonger(id));
    }
    if !may_keep(state, request) {
        return None;
    }
    let view = std::sync::Arc::new(View {
        id: state.catalog.last_id + 1,
        name: "kept#".into(),
        ..view?
    });
    try_view(&view).ok()?;
    Some(Command::Keep(Box::new(NewKept {
        request: request.clone(),
        view: View::clone(&view),
        options: ViewOptions {
            memory_limit: Some(MEMORY_LIMIT_BYTES),
            ..ViewOptions::default()
        },
        newest: state.kept.keys().next_back().copied(),
    })))
}

/// Whether a view is kept for `request`, or there is room for one.
pub fn may_keep(state: &ControlState, request: &Keep) -> bool {
    match state.find_kept(request.source, &request.query) {
        Some(id) => state.is_active(id),
        None => {
            request.query.len() <= MAX_QUERY_BYTES
                && (state.own_cells(request.source)).is_some_and(|it| it.serving().is_some())
                && has_room_for(state, &request.user)
        }
    }
}

fn has_room_for(state: &ControlState, user: &str) -> bool {
    let is_within = |limit: usize, counts: &dyn Fn(ViewId) -> bool| {
        let counted = || state.kept.iter().filter(|(id, _)| counts(**id));
        let own = counted().filter(|(_, it)| *it.request.user == *user);
        counted().count() < limit && own.count() < limit * QUARTERS_FOR_A_USER / 4
    };
    is_within(MAX_ACTIVE, &|id| state.is_active(id)) && is_within(MAX_KNOWN, &|_| true)
}
