//! The comparisons as people read them.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use super::{Comparison, Outcome};
use crate::report::Table;

const MILLION: f64 = 1e6;

/// What `coppice attack` prints.
#[derive(Clone, Debug, Serialize)]
pub struct Standings {
    /// The scenario with no attacker.
    pub baseline: Outcome,
    /// Each attack beside honest play.
    pub attacks: Vec<Comparison>,
}

impl Standings {
    /// Whether every run kept every promise.
    pub fn kept_promises(&self) -> bool {
        let runs = self.attacks.iter().flat_map(|it| [&it.honest, &it.hostile]);
        runs.chain([&self.baseline]).all(|run| run.report.violations.is_empty())
    }
}

type Column = (&'static str, fn(&Outcome) -> String);

const COLUMNS: [Column; 8] = [
    ("profit", |run| millions(run.attacker.profit())),
    ("slashed", |run| millions(run.attacker.slashed.0 as i64)),
    ("offers at end %", |run| format!("{:.1}", 100.0 * run.attacker_share_at_end)),
    ("mean s", |run| format!("{:.1}", run.mean_s)),
    ("max s", |run| format!("{:.1}", run.max_s)),
    ("late", |run| run.late.to_string()),
    ("extra work %", |run| format!("{:.1}", 100.0 * run.report.extra_work)),
    ("newcomer s", |run| wait(run.newcomer_wait_s)),
];

impl Display for Standings {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Outcome { groups, newcomer_wait_s, slow_newcomer_wait_s, .. } = &self.baseline;
        writeln!(
            out,
            "With no attacker. Money is in millions, and proving costs half its price.\n"
        )?;
        let rows = groups.iter().map(|(name, it)| {
            let amounts = [it.rewards, it.slashed, it.costs].map(|amount| amount.0 as i64);
            let amounts = amounts.into_iter().chain([it.profit()]).map(millions);
            std::iter::once(name.clone()).chain(amounts).collect()
        });
        writeln!(
            out,
            "{}",
            Table::new(["provers", "rewards", "slashed", "costs", "profit"], rows)
        )?;
        let (usual, slow) = (wait(*newcomer_wait_s), wait(*slow_newcomer_wait_s));
        writeln!(out, "Seconds until every newcomer was paid: {usual}; at half speed: {slow}.\n")?;

        writeln!(out, "Each cell reads: attacker behaving > attacker attacking.\n")?;
        let headings = ["attack"].into_iter().chain(COLUMNS.map(|it| it.0));
        let rows = self.attacks.iter().map(|Comparison { attack, honest, hostile }| {
            let cells = COLUMNS.map(|(_, cell)| format!("{} > {}", cell(honest), cell(hostile)));
            std::iter::once(attack.to_string()).chain(cells).collect()
        });
        let none = std::iter::once("none".to_owned()).chain(COLUMNS.map(|it| it.1(&self.baseline)));
        writeln!(out, "{}", Table::new(headings, std::iter::once(none.collect()).chain(rows)))
    }
}

fn millions(amount: i64) -> String {
    format!("{:.1}", amount as f64 / MILLION)
}

fn wait(seconds: Option<f64>) -> String {
    seconds.map_or_else(|| "never".to_owned(), |seconds| format!("{seconds:.0}"))
}
