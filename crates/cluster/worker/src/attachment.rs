//! What a new cell holds back until it has been attached.
//!
//! An attached cell is put together apart, and joins nothing meanwhile. So an empty cell stands in for it and
//! takes the versions, which would otherwise hold up the cluster. Their rows wait here, and follow as history.
//!
//! **Invariant:** the cell that takes over is brought to the time of the last version. The next one may be its first
//! readable one, and views that read it are then told what has changed since it took over.

use skewproof_control::{CellId, Deployment};
use skewproof_join::Cell;
use skewproof_net::Section;
use skewproof_transfer::Loader;

#[derive(Default)]
pub struct Attachment {
    pub cell: Option<Cell>,
    sections: Vec<Section>,
    pub bytes: usize,
    /// The time at which the build began.
    time_micros: i64,
}

impl Attachment {
    /// `None` unless the view's build attaches this new cell.
    pub fn awaited_by(cell: CellId, deployment: &Deployment) -> Option<Box<Self>> {
        let build = deployment.lifecycle.build()?;
        let mut cells = (build.attached()).filter_map(|(index, _)| build.grid.cells.get(index));
        cells.any(|it| it.id == cell && build.is_new(it)).then(|| {
            Box::new(Self {
                time_micros: build.time_micros,
                ..Self::default()
            })
        })
    }

    pub fn hold_back(&mut self, sections: &mut Vec<Section>) {
        self.bytes += sections.iter().map(|it| it.rows.len()).sum::<usize>();
        self.sections.append(sections);
    }

    /// Replaces the cell that stood in. The next load inserts the rows that were held back, before its own.
    /// Returns the time to which the cell must be expired, which can pause.
    #[must_use]
    pub fn take_over(self, cell: &mut Cell, history: &mut Loader) -> i64 {
        let time_micros = cell.time_micros().max(self.time_micros);
        *cell = self.cell.expect("no load starts before the cell has come");
        history.put_first(self.sections.into_iter().map(|it| (it.alias, it.rows)));
        time_micros
    }
}
