//! SQL's cursors. As in PostgreSQL, a cursor is a portal that a statement has named.
//!
//! DECLARE runs the whole query, so all of a cursor's rows are of one version, and it holds no
//! version open afterwards. They count against the gateway's memory until the cursor is closed,
//! which at the latest is when its transaction ends. One WITH HOLD outlasts a transaction that commits.

use skewproof_execute::rows_bytes;
use skewproof_query::{Row, SqlError};

use super::connection::Connection;
use crate::ResultSet;
use crate::command::{Command, CursorCommand};
use crate::session::Outcome;

/// The most memory that one FETCH may take for rows that come from the workers as it runs.
const MAX_FETCHED_BYTES: usize = 16 << 20;

impl Connection {
    pub async fn run_cursor(&mut self, command: CursorCommand) -> Result<Outcome, SqlError> {
        self.session.check_not_failed()?;
        let tag = match command {
            CursorCommand::Declare {
                name,
                query,
                is_holdable,
            } => {
                if self.session.transaction.is_none() && !is_holdable {
                    let message = "DECLARE CURSOR can only be used in transaction blocks";
                    return Err(SqlError::new("25P01", message));
                }
                let Outcome::Rows(table) = self.run_in_session(Command::Gather(query)).await?
                else {
                    return Err(SqlError::internal("a query gave no rows"));
                };
                let memory = self.texts.wait_for(name.len()).await?;
                let listed = self.session.settings.cursors.add(name, is_holdable);
                let number = self.session.settings.cursors.next_number();
                self.named.open_cursor(listed, number, table, memory)?;
                "DECLARE CURSOR"
            }
            CursorCommand::Fetch { name, count } => {
                let (mut rows, mut bytes) = (Vec::new(), 0);
                let keep = |row: Row, is_counted: bool| {
                    bytes += usize::from(!is_counted) * rows_bytes(std::slice::from_ref(&row));
                    rows.push(row);
                    match bytes {
                        ..=MAX_FETCHED_BYTES => Ok(()),
                        _ => Err(SqlError::new("54000", "fetch fewer rows at a time")),
                    }
                };
                self.advance(&name, count, keep).await?;
                let columns = self.named.cursor(&name)?.0.columns.clone();
                return Ok(Outcome::Fetched(ResultSet::uncounted(columns, rows)));
            }
            CursorCommand::Move { name, count } => {
                let passed = self.advance(&name, count, |_, _| Ok(())).await?;
                return Ok(Outcome::Done(format!("MOVE {passed}")));
            }
            CursorCommand::Close(name) => {
                self.named.close_cursor(&name)?;
                "CLOSE CURSOR"
            }
            CursorCommand::CloseAll => {
                self.named.close_all_cursors();
                "CLOSE CURSOR ALL"
            }
        };
        Ok(Outcome::Done(tag.to_owned()))
    }

    /// Gives up to `count` of a cursor's next rows to `take`, each with whether the cursor counts its
    /// memory. Returns their number.
    async fn advance(
        &mut self,
        name: &str,
        count: usize,
        mut take: impl FnMut(Row, bool) -> Result<(), SqlError>,
    ) -> Result<usize, SqlError> {
        // A portal that Bind has made is a cursor too.
        Box::pin(self.start_query(name)).await?;
        let (table, sent) = self.named.cursor(name)?;
        for taken in 0..count {
            let row = match &mut table.flow {
                Some(flow) => flow
                    .has_row()
                    .await
                    .map(|_| flow.take_row().map(Row::from))?,
                None => table.rows.get_mut(*sent).map(std::mem::take),
            };
            let Some(row) = row else {
                return Ok(taken);
            };
            *sent += 1;
            take(row, table.flow.is_none())?;
            tokio::task::consume_budget().await;
        }
        Ok(count)
    }
}
