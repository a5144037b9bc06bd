//! Limits the input that is kept for views which are suspended or behind.
//!
//! Saved records are never dropped, and no view is given up without its user's consent. So at the limit,
//! a view's streams are refused until it has a newer checkpoint, unless it may let go.

use std::collections::BTreeMap;

use skewproof_control::{Change, ControlState, Deployment, LagChange, ViewState};

/// How much input counts against the limit for `view`. That of a live view is waiting for the next
/// checkpoint, and not for the view.
pub fn bytes(state: &ControlState, view: &Deployment) -> u64 {
    let is_refused = state.holding_too_much.contains_key(&view.view.id);
    match is_refused || state.view_state(view).0 != ViewState::Live {
        true => state.unsaved_input_bytes(view),
        false => 0,
    }
}

/// What there is to log about the views that hold `limit` bytes or more, or no longer do.
pub fn changes(state: &ControlState, limit: u64) -> Vec<Change> {
    let (mut changes, mut refused) = (Vec::new(), BTreeMap::new());
    for view in state.layout.named() {
        if bytes(state, view) < limit.max(1) {
            continue;
        }
        let (id, name) = (view.view.id, &view.view.name);
        let full =
            format!("the input that is kept for it has reached {limit} bytes (--hold-input-gib)");
        if !state.may_let_go(id) {
            let remedy = "help it to catch up, drop it, or set its history to 'retained'";
            let why = format!("view \"{name}\" is suspended or behind, and {full}: {remedy}");
            refused.insert(id, why);
        } else if state.view_state(view).0 != ViewState::Live {
            let why = format!("{full}, so it has let go: RESUME starts it again from what is kept");
            changes.push(Change::Lag(id, LagChange::LetGo(why)));
        }
    }
    if refused != *state.holding_too_much {
        changes.push(Change::HoldingTooMuch(refused));
    }
    changes
}
