//! The scenarios of `scenarios/late/`. Each has an honest majority and capacity to spare, and each
//! once had batches that were late or abandoned.

use super::*;
use crate::scenario::tests::shipped;

macro_rules! are_on_time {
    ($($test:ident),* $(,)?) => {$(
        #[test]
        fn $test() {
            is_on_time(&stringify!($test).replace('_', "-"));
        }
    )*};
}

#[track_caller]
fn is_on_time(name: &str) {
    let report = simulate(&shipped(&format!("late/{name}")), &Rules::default());
    assert!(report.passed(), "{name} missed its expectations: {report}");
}

are_on_time!(rich_gang_cries_failing);
