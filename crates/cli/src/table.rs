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
        let width = |column: usize| {
            let cells = self.0.iter().filter_map(|row| row.get(column));
            cells.map(|cell| cell.chars().count()).max().unwrap_or(0)
        };
        let widths: Vec<_> = (0..self.0.first().map_or(0, Vec::len)).map(width).collect();
        for row in &self.0 {
            let cells = row.iter().zip(&widths).map(|(cell, &width)| format!("{cell:width$}  "));
            writeln!(formatter, "{}", cells.collect::<String>().trim_end())?;
        }
        Ok(())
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
}
