//! Exact reads and subscriptions. These are the signatures; the bodies follow.
#![allow(missing_docs, unused_variables, dead_code)]

mod cells;
mod subscription;

pub use cells::{Cells, ReadError, Unavailable};
pub use subscription::{Feed, Subscription, Update};

use skewproof_query::{Row, Selection, SqlError, View};

type Map<K, V> = hashbrown::HashMap<K, V, foldhash::fast::FixedState>;

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Request;
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Response;
#[derive(Default)]
pub struct Responder(());
impl Responder {
    pub fn answer(
        &mut self,
        cell: &skewproof_join::Cell,
        version: u64,
        request: Request,
    ) -> Response {
        Response
    }
}
pub async fn select(selection: &Selection, cells: &impl Cells) -> Result<Vec<Row>, ReadError> {
    Ok(Vec::new())
}
pub struct Standing(Feed);
impl Standing {
    pub fn new(view: std::sync::Arc<View>) -> Self {
        Self(Feed::default())
    }
    pub fn subscribe(&mut self, selection: Selection, not_before: u64) -> Subscription {
        self.0.subscribe(not_before)
    }
    pub fn is_idle(&self) -> bool {
        self.0.is_idle()
    }
    pub fn version(&self) -> Option<u64> {
        None
    }
    pub async fn advance(&mut self, cells: &impl Cells) -> Result<(), Unavailable> {
        Ok(())
    }
    pub fn close(&mut self, error: SqlError) {}
}
