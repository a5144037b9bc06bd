//! The values of a statement's parameters.
//!
//! They never enter its text or its syntax tree. The binder asks for one when it meets `$n`, and treats
//! it as it does a quoted constant. Like the session's time zone, they belong to the thread that binds.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;

thread_local! {
    static BOUND: RefCell<Parameters> = const { RefCell::new(Parameters(None)) };
}

/// Each is in PostgreSQL's text format, or is `None` for NULL.
#[derive(Clone, Debug, Default)]
pub struct Parameters(Option<Arc<[Option<Arc<str>>]>>);

impl FromIterator<Option<Arc<str>>> for Parameters {
    fn from_iter<I: IntoIterator<Item = Option<Arc<str>>>>(values: I) -> Self {
        Self(Some(values.into_iter().collect()))
    }
}

/// Puts the outer parameters back, even after a panic.
struct Restore(Parameters);

impl Drop for Restore {
    fn drop(&mut self) {
        BOUND.set(std::mem::take(&mut self.0));
    }
}

impl Parameters {
    /// Runs `statement`, so that whatever it binds has these. A task that it spawns does not.
    pub async fn apply_to<T>(&self, mut statement: Pin<&mut impl Future<Output = T>>) -> T {
        poll_fn(|context| {
            let _restore = Restore(BOUND.replace(self.clone()));
            statement.as_mut().poll(context)
        })
        .await
    }

    /// The value of the one that is written as `name`, unless there is no such parameter.
    pub(crate) fn value_of(name: &str) -> Option<Option<Arc<str>>> {
        let position = name
            .strip_prefix('$')?
            .parse::<usize>()
            .ok()?
            .checked_sub(1)?;
        Self::at(position)
    }

    /// The value at this position, among those of the statement that is running.
    pub fn at(position: usize) -> Option<Option<Arc<str>>> {
        BOUND.with_borrow(|bound| bound.0.as_ref()?.get(position).cloned())
    }
}
