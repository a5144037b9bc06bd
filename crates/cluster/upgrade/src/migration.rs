//! Turns the state that the exporter has printed into today's [`ControlState`].
//!
//! The export names its fields, so one that has been added since just takes its default. Anything
//! that has been renamed, removed or reinterpreted needs a step. A field that today's types would
//! ignore is an error, so nothing is dropped by oversight.

use anyhow::{Context, Result, ensure};
use rmpv::Value;
use skewproof_control::ControlState;
use skewproof_query::View;

/// As deep as any stored value may be.
const MAX_DEPTH: usize = u16::MAX as usize;
/// This crate is not optimised, so a deep expression takes much stack. Only the part in use takes memory.
const STACK_BYTES: usize = 512 << 20;

/// What has changed since format 25, in order. Each step edits the state with [`crate::tree`].
const STEPS: &[fn(&mut Value) -> Result<()>] = &[
    forget_lost_workers,
    forget_failed_definitions,
    list_bases_as_runs,
    forget_lowered_queries,
];

/// A failed CREATE no longer keeps its name, and nobody waits for an answer across an upgrade.
fn forget_failed_definitions(state: &mut Value) -> Result<()> {
    crate::tree::visit(state, "catalog", &mut |it| {
        drop(crate::tree::take(it, "broken"))
    });
    crate::tree::set(state, "answers", Value::Array(Vec::new()));
    Ok(())
}

/// A checkpoint attempt lists runs of views, and each view becomes a run of its own.
fn list_bases_as_runs(state: &mut Value) -> Result<()> {
    crate::tree::visit(state, "**.checkpoint_attempt.bases", &mut |bases| {
        if let Value::Map(bases) = bases {
            for (view, base) in bases {
                *base = Value::Array(vec![view.clone(), base.clone()]);
            }
        }
    });
    Ok(())
}

/// A view no longer keeps the SQL that its query was rewritten to.
fn forget_lowered_queries(state: &mut Value) -> Result<()> {
    crate::tree::visit(state, "**.lowered", &mut |lowered| {
        crate::tree::take(lowered, "query");
    });
    Ok(())
}

/// What is kept for a suspended view no longer depends on whether workers are missing.
fn forget_lost_workers(state: &mut Value) -> Result<()> {
    crate::tree::take(state, "lost_workers");
    Ok(())
}

/// The state that an export of format 25 stands for.
pub fn from_format_25(export: &[u8]) -> Result<ControlState> {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().stack_size(STACK_BYTES);
        let outcome = thread.spawn_scoped(scope, || migrate(export))?.join();
        outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

fn migrate(export: &[u8]) -> Result<ControlState> {
    let mut tree = parse(export)?;
    STEPS.iter().try_for_each(|step| step(&mut tree))?;
    // This reads views as today's type, so it comes after every step.
    crate::counts::widen(&mut tree)?;
    crate::declarations::restore(&mut tree)?;
    crate::zero_signs::keep(&mut tree)?;
    let state: ControlState =
        decode(&tree).context("this build cannot convert the cluster's state")?;
    ensure!(
        state.is_sound(&ControlState::default()),
        "the converted state is inconsistent, so no node would start from it"
    );
    Ok(state)
}

/// Shows `edit` every copy of every view, and stores those that it says it has changed.
pub(crate) fn edit_views(state: &mut Value, mut edit: impl FnMut(&mut View) -> bool) -> Result<()> {
    let mut rewrite = |stored: &mut Value| -> Result<()> {
        let mut view = decode(stored)?;
        if edit(&mut view) {
            *stored = parse(&rmp_serde::to_vec_named(&view)?)?;
        }
        Ok(())
    };
    let mut outcome = Ok(());
    crate::tree::visit(state, "**", &mut |value| {
        if outcome.is_ok() && value["group_keys"].is_number() && value["outputs"].is_array() {
            outcome = rewrite(value);
        }
    });
    outcome
}

pub(crate) fn parse(mut bytes: &[u8]) -> Result<Value> {
    Ok(rmpv::decode::read_value_with_max_depth(
        &mut bytes, MAX_DEPTH,
    )?)
}

pub(crate) fn decode<T: serde::de::DeserializeOwned>(tree: &Value) -> Result<T> {
    let (mut bytes, mut ignored) = (Vec::new(), None);
    rmpv::encode::write_value(&mut bytes, tree)?;
    let mut decoder = rmp_serde::Deserializer::from_read_ref(&bytes);
    decoder.set_max_depth(MAX_DEPTH);
    let mut note = |path: serde_ignored::Path| ignored = Some(path.to_string());
    let decoder = serde_ignored::Deserializer::new(&mut decoder, &mut note);
    let state = serde_path_to_error::deserialize(decoder)?;
    match ignored {
        None => Ok(state),
        Some(path) => anyhow::bail!("no step of the migration deals with the field {path}"),
    }
}

#[cfg(test)]
mod tests {
    use skewproof_control::STORED;

    use super::*;
    use crate::tree;

    #[test]
    fn a_field_that_would_be_dropped_or_is_missing_is_named() {
        let encoded = STORED.encode(&ControlState::default());
        let mut state = rmpv::decode::read_value(&mut &encoded[1..]).unwrap();
        assert!(decode::<ControlState>(&state).is_ok());
        let error = |state: &Value| decode::<ControlState>(state).err().unwrap().to_string();

        tree::visit(&mut state, "layout", &mut |it| {
            tree::set(it, "old", 1.into())
        });
        assert!(error(&state).ends_with("layout.old"));
        tree::visit(&mut state, "layout", &mut |it| {
            drop(tree::take(it, "epoch"))
        });
        assert_eq!(error(&state), "layout: missing field `epoch`");
    }
}
