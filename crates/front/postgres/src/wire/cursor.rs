//! SQL's cursors. As in PostgreSQL, a cursor is a portal that a statement has named.
//!
//! DECLARE runs the whole query, so all of a cursor's rows are of one version, and it holds no
//! version open afterwards. They count against the gateway's memory until the cursor is closed,
//! which at the latest is when its transaction ends.

use skewproof_query::SqlError;

use super::connection::Connection;
use crate::command::{Command, CursorCommand};
use crate::session::Outcome;

impl Connection {
    pub async fn run_cursor(&mut self, command: CursorCommand) -> Result<Outcome, SqlError> {
        self.session.check_not_failed()?;
        let tag = match command {
            CursorCommand::Declare { name, query } => {
                if self.session.transaction.is_none() {
                    let message = "DECLARE CURSOR can only be used in transaction blocks";
                    return Err(SqlError::new("25P01", message));
                }
                let Outcome::Rows(table) = self.run_in_session(Command::Gather(query)).await?
                else {
                    return Err(SqlError::internal("a query gave no rows"));
                };
                let memory = self.texts.wait_for(name.len()).await?;
                self.named.open_cursor(name, table, memory)?;
                "DECLARE CURSOR"
            }
            CursorCommand::Fetch { name, count } => {
                return self.named.fetch(&name, count).map(Outcome::Fetched);
            }
            CursorCommand::Close(name) => {
                self.named.close_cursor(&name)?;
                "CLOSE CURSOR"
            }
            CursorCommand::CloseAll => {
                self.named.close_portals();
                "CLOSE CURSOR ALL"
            }
        };
        Ok(Outcome::Done(tag.to_owned()))
    }
}
