//! The join compiled from SQL, called as a router and a worker call it, without the wire between.

use std::ops::ControlFlow;
use std::slice;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use skewproof_aggregate::Group;
use skewproof_join::{Cell, Program, Reading};
use skewproof_query::{OnError, Value};

use crate::churn::WEIGHT;
use crate::columns::bigints;
use crate::outcome::{Answer, Outcome, timed};
use crate::workload::Workload;

/// How many versions before the latest stay readable. The peers keep none.
const RETAINED_VERSIONS: u64 = 4;

pub fn run(workload: &Workload) -> Result<Outcome> {
    let program = Program::new(Arc::clone(&workload.view));
    let mut cell = Cell::new(Arc::clone(&program));
    let mut cell_time = Duration::ZERO;
    let time = timed(|| {
        for (number, version) in (1..).zip(&workload.versions) {
            for (index, alias) in workload.view.aliases.iter().enumerate() {
                let batch = version.of(&alias.stream.name);
                let inputs = match alias.stream.is_signed {
                    true => program.project_signed(index, batch, bigints(batch, WEIGHT)),
                    false => program.project(index, slice::from_ref(batch)),
                };
                cell_time += timed(|| cell.insert(&inputs));
            }
            cell_time += timed(|| {
                cell.seal(number);
                cell.retain(number.saturating_sub(RETAINED_VERSIONS), &[]);
            });
        }
    });
    let last = cell.at(workload.versions.len() as u64);
    Ok(Outcome {
        time,
        cell_time: Some(cell_time),
        state_bytes: Some(cell.state_bytes()),
        answer: read(&last.context("the last version is not readable")?)?,
    })
}

fn read(reading: &Reading<'_>) -> Result<Answer> {
    let (mut answer, mut failure) = (Answer::default(), None);
    reading.scan(&[], |entry| {
        match Group::new(&[], entry.partial()).finish(reading.view(), &entry.key(), OnError::Fail) {
            Ok(Some((row, _))) => answer.add(row.iter().map(word)),
            Ok(None) => {}
            Err(error) => failure = Some(error),
        }
        ControlFlow::Continue(())
    });
    failure.map_or(Ok(answer), |error| Err(error.into()))
}

/// A value as [`Answer::add`] wants it.
pub fn word(value: &Value) -> i64 {
    match *value {
        Value::Int(int) => int,
        Value::Double(double) => double.to_bits() as i64,
        Value::Decimal { digits, .. } => digits as i64,
        Value::Date(days) => days.into(),
        _ => value.fingerprint(&Default::default()) as i64,
    }
}
