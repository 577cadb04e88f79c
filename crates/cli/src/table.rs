//! Aligned columns, for people to read.

use std::fmt::{self, Display};

/// Rows of cells, printed in columns as wide as their widest cell.
#[derive(Default)]
pub(crate) struct Table(Vec<Vec<String>>);

impl Table {
    pub(crate) fn with_header(header: &[&str]) -> Self {
        Self(vec![header.iter().map(|title| title.to_uppercase()).collect()])
    }

    pub(crate) fn row(&mut self, cells: &[&dyn Display]) -> &mut Self {
        self.0.push(cells.iter().map(ToString::to_string).collect());
        self
    }

    /// A row of a table that describes one thing.
    pub(crate) fn field(&mut self, name: &str, value: impl Display) -> &mut Self {
        self.row(&[&name, &value])
    }
}

impl Display for Table {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut table = comfy_table::Table::new();
        table.load_style(comfy_table::presets::NOTHING).add_rows(&self.0);
        table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
        table.lines().try_for_each(|line| writeln!(formatter, "{}", line.trim_end()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_line_up_and_lines_end_without_spaces() {
        let mut table = Table::with_header(&["name", "batches"]);
        table.row(&[&"mossgate", &7]).row(&[&"tern", &12]);
        assert_eq!(table.to_string(), "NAME      BATCHES\nmossgate  7\ntern      12\n");
    }

    #[test]
    fn a_name_in_wide_letters_takes_the_room_that_a_terminal_gives_it() {
        let mut table = Table::default();
        table.field("燕", 7).field("tern", 12);
        assert_eq!(table.to_string(), "燕    7\ntern  12\n");
        assert_eq!(Table::default().to_string(), "");
    }
}
