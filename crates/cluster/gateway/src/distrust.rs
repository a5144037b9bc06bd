//! Stops the reads of a relation whose rows have been [proved wrong](skewproof_control::Proof).

use skewproof_control::{Command, ControlState, Proof, ViewId};
use skewproof_query::{SqlError, quote_identifier};

use crate::Client;

tokio::task_local! {
    /// Set during a read that wants such rows all the same.
    static WANTS_WRONG_ROWS: ();
}

/// What a reader of `view` is told, if a relation beneath it is wrong.
pub(crate) fn why_wrong(state: &ControlState, view: ViewId) -> Option<String> {
    let (id, why) = state.distrusted_under(view)?;
    let stream = state.catalog.streams().find(|it| it.id == id);
    let view = || state.catalog.views().find(|it| it.id == id);
    let (noun, name) = match stream {
        Some(it) => (it.noun(), &it.name),
        None => ("materialized view", &view()?.name),
    };
    let statement = format!("ALTER {} {}", noun.to_uppercase(), quote_identifier(name));
    Some(format!(
        "{noun} \"{name}\" is stopped: {why}; {statement} RESUME lets it be read as it is"
    ))
}

pub(crate) fn check(state: &ControlState, view: ViewId) -> Result<(), SqlError> {
    let why = why_wrong(state, view).filter(|_| WANTS_WRONG_ROWS.try_with(|()| ()).is_err());
    why.map_or(Ok(()), |why| Err(SqlError::new("55000", why)))
}

impl Client {
    /// Returns once no gateway begins a read of that relation, or of a view above it. It is safe to repeat.
    pub async fn distrust(&self, proof: Proof) -> Result<(), SqlError> {
        self.command(Command::Distrust(proof)).await
    }

    /// Lets `reading` see wrong rows, for whoever goes on writing to a table while its reads are stopped.
    pub async fn even_if_wrong<T>(reading: impl Future<Output = T>) -> T {
        WANTS_WRONG_ROWS.scope((), reading).await
    }
}
