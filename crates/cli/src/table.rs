//! Text for people: aligned columns, and numbers and times in a form that is easy to read.

use std::fmt::{self, Display};
use std::time::{Duration, UNIX_EPOCH};

use coppice_market::{Span, Timestamp};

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

/// A moment in UTC, to the second.
pub(crate) fn date(time: Timestamp) -> String {
    /// The end of the year 9999, after which RFC 3339 has no spelling. Strangers choose seal times.
    const LAST_SECOND: u64 = 253_402_300_799;
    let seconds = Duration::from_secs((time.0 / 1000).min(LAST_SECOND));
    humantime::format_rfc3339_seconds(UNIX_EPOCH + seconds).to_string()
}

/// A length of time, such as `1m 30s`, without the milliseconds unless they matter.
pub(crate) fn length(span: Span) -> String {
    let rounded = if span < Span::seconds(10) { span } else { Span::seconds(span.0 / 1000) };
    humantime::format_duration(rounded.into()).to_string()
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
    fn no_time_is_too_far_off_to_print() {
        assert_eq!(date(Timestamp(u64::MAX)), "9999-12-31T23:59:59Z");
    }
}
