//! What a new cell holds back until it has been attached.
//!
//! An attached cell is put together apart, and joins nothing meanwhile. So an empty cell stands in for it and
//! takes the versions, which would otherwise hold up the cluster. Their rows wait here, and follow as history.

use skewproof_control::{CellId, Deployment};
use skewproof_join::Cell;
use skewproof_net::Section;
use skewproof_transfer::Loader;

#[derive(Default)]
pub struct Attachment {
    pub cell: Option<Cell>,
    sections: Vec<Section>,
    pub bytes: usize,
}

impl Attachment {
    /// `None` unless the view's build attaches this new cell.
    pub fn awaited_by(cell: CellId, deployment: &Deployment) -> Option<Box<Self>> {
        let build = deployment.lifecycle.build()?;
        let mut cells = (build.attached()).filter_map(|(index, _)| build.grid.cells.get(index));
        cells
            .any(|it| it.id == cell && build.is_new(it))
            .then(Box::default)
    }

    pub fn hold_back(&mut self, sections: &mut Vec<Section>) {
        self.bytes += sections.iter().map(|it| it.rows.len()).sum::<usize>();
        self.sections.append(sections);
    }

    /// Replaces the cell that stood in. The next load inserts the rows that were held back, before its own.
    pub fn take_over(self, cell: &mut Cell, history: &mut Loader) {
        *cell = self.cell.expect("no load starts before the cell has come");
        history.put_first(self.sections.into_iter().map(|it| (it.alias, it.rows)));
    }
}
