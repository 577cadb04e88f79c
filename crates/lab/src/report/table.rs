//! Names on the left and figures on the right, for a terminal or for the page.

use std::fmt::{self, Display, Formatter};

use comfy_table::{CellAlignment, presets};

pub(crate) struct Table {
    pub(crate) headings: Vec<&'static str>,
    pub(crate) rows: Vec<Vec<String>>,
}

impl Table {
    pub(crate) fn new(
        headings: impl IntoIterator<Item = &'static str>,
        rows: impl Iterator<Item = Vec<String>>,
    ) -> Self {
        Self { headings: headings.into_iter().collect(), rows: rows.collect() }
    }
}

impl Display for Table {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let mut table = comfy_table::Table::new();
        table.load_style(presets::NOTHING).add_row(&self.headings).add_rows(&self.rows);
        for column in table.column_iter_mut() {
            match column.index {
                0 => column.set_padding((0, 0)).set_cell_alignment(CellAlignment::Left),
                _ => column.set_padding((2, 0)).set_cell_alignment(CellAlignment::Right),
            }
        }
        writeln!(out, "{table}")
    }
}

/// Rounds down, so that one miss in ten thousand never reads as 100%.
pub(crate) fn percent(share: f64) -> String {
    format!("{:.2}%", (share * 10_000.0 + 1e-6).floor() / 100.0)
}
