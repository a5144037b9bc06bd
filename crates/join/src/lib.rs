//! One cell's join state. These are the signatures; the bodies follow.
#![allow(missing_docs, unused_variables, dead_code)]

use std::{marker::PhantomData, ops::ControlFlow, sync::Arc};

use arrow::array::RecordBatch;
use skewproof_aggregate::Partial;
use skewproof_query::{Row, SqlError, Value, Variable, View};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed join inputs: {0}")]
pub struct Malformed(&'static str);

pub struct Program(Arc<View>);
impl Program {
    pub fn new(view: Arc<View>) -> Arc<Self> {
        Arc::new(Self(view))
    }
    pub fn view(&self) -> &Arc<View> {
        &self.0
    }
    pub fn project(&self, alias: usize, batches: &[RecordBatch]) -> Inputs {
        Inputs(alias)
    }
    pub fn decode(&self, alias: usize, bytes: &[u8]) -> Result<Inputs, Malformed> {
        Ok(Inputs(alias))
    }
}

pub struct Inputs(usize);
impl Inputs {
    pub fn alias(&self) -> usize {
        self.0
    }
    pub fn len(&self) -> usize {
        0
    }
    pub fn is_empty(&self) -> bool {
        true
    }
    pub fn fingerprints(&self, variable: Variable) -> Vec<u64> {
        Vec::new()
    }
    pub fn value(&self, row: usize, variable: Variable) -> Value {
        Value::Null
    }
    pub fn encode(&self, rows: &[u32], out: &mut Vec<u8>) {
        out.push(0)
    }
}

pub struct Cell(Arc<Program>);
impl Cell {
    pub fn new(program: Arc<Program>) -> Self {
        Self(program)
    }
    pub fn program(&self) -> &Arc<Program> {
        &self.0
    }
    pub fn insert(&mut self, inputs: &Inputs) {}
    pub fn seal(&mut self, version: u64) {}
    pub fn retain(&mut self, from: u64, pinned: &[u64]) {}
    pub fn snapshot(&mut self) -> Vec<Page> {
        Vec::new()
    }
    pub fn state_bytes(&self) -> usize {
        0
    }
    pub fn at(&self, version: u64) -> Option<Reading<'_>> {
        Some(Reading(self, version))
    }
}

#[derive(Clone)]
pub struct Page(usize);
impl Page {
    pub fn alias(&self) -> usize {
        self.0
    }
    pub fn number(&self) -> u32 {
        0
    }
    pub fn changed_at(&self) -> u64 {
        0
    }
    pub fn inputs(&self) -> Inputs {
        Inputs(self.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub enum Ranked {
    Aggregate(usize),
    Key(usize),
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Ranking {
    pub by: Ranked,
    pub descending: bool,
    pub nulls_first: bool,
}
impl Ranking {
    pub fn score(&self, value: &Value) -> f64 {
        0.0
    }
}

pub struct Watch(Ranking);
impl Watch {
    pub fn new(ranking: Ranking, fixed: Vec<(usize, Value)>) -> Self {
        Self(ranking)
    }
}

#[derive(Clone, Copy)]
pub struct Entry<'a>(PhantomData<&'a ()>, &'a View);
impl Entry<'_> {
    pub fn id(&self) -> u32 {
        0
    }
    pub fn key(&self) -> Row {
        Vec::new()
    }
    pub fn key_value(&self, key: usize) -> Value {
        Value::Null
    }
    pub fn partial(&self) -> Partial {
        Partial::empty(self.1)
    }
    pub fn score(&self, ranking: &Ranking) -> f64 {
        0.0
    }
    pub fn changed_since(&self, version: u64) -> bool {
        true
    }
}

#[derive(Clone, Copy)]
pub struct Reading<'a>(&'a Cell, u64);
impl<'a> Reading<'a> {
    pub fn version(&self) -> u64 {
        self.1
    }
    pub fn view(&self) -> &'a Arc<View> {
        self.0.0.view()
    }
    pub fn failure(&self) -> Option<&'a SqlError> {
        None
    }
    pub fn get(&self, key: &[Value]) -> Option<Partial> {
        None
    }
    pub fn scan(&self, fixed: &[(usize, Value)], visit: impl FnMut(Entry<'_>) -> ControlFlow<()>) {}
    pub fn changed_since(
        &self,
        version: u64,
        fixed: &[(usize, Value)],
        visit: impl FnMut(Entry<'_>) -> ControlFlow<()>,
    ) {
    }
    pub fn nth_score(&self, ranking: &Ranking, n: usize, fixed: &[(usize, Value)]) -> Option<f64> {
        None
    }
    pub fn top(
        &self,
        ranking: &Ranking,
        n: usize,
        fixed: &[(usize, Value)],
        visit: impl FnMut(Entry<'_>) -> ControlFlow<()>,
    ) {
    }
    pub fn above(
        &self,
        watch: &mut Watch,
        threshold: f64,
        visit: impl FnMut(Entry<'_>) -> ControlFlow<()>,
    ) {
    }
}
