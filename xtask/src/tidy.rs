//! The rules of style that neither rustfmt nor clippy can enforce.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

/// A longer file holds more than one idea.
const MOST_LINES: usize = 500;

const SOURCES: [&str; 4] = ["rs", "proto", "js", "css"];

/// Attributes that switch a test or a warning off, where it should have been fixed.
const SWITCHES: [&str; 3] = ["ignore", "allow(dead_code", "allow(unused"];

pub(crate) fn check(root: &Path) -> Result<()> {
    eprintln!("==> tidy");
    let mut report = Vec::new();
    let is_source =
        |path: &PathBuf| path.extension().is_some_and(|it| SOURCES.iter().any(|kind| it == *kind));
    for path in crate::files(root)?.into_iter().filter(is_source) {
        let name = path.strip_prefix(root)?.display();
        let source = fs::read_to_string(&path)?;
        report.extend(complaints(&source).iter().map(|complaint| format!("{name}: {complaint}")));
        let is_root = path.ends_with("src/lib.rs") || path.ends_with("src/main.rs");
        if is_root {
            for circle in crate::imports::circles(&path)? {
                report
                    .push(format!("{name}: these modules import each other in a circle: {circle}"));
            }
        }
    }
    ensure!(report.is_empty(), "the tree is untidy:\n{}", report.join("\n"));
    Ok(())
}

fn complaints(source: &str) -> Vec<String> {
    let mut complaints = Vec::new();
    let lines = source.lines().count();
    if lines > MOST_LINES {
        complaints.push(format!("{lines} lines is over {MOST_LINES}; split it by concept"));
    }
    let mut is_limit = false;
    for (number, line) in (1..).zip(source.lines().map(str::trim)) {
        is_limit = line.starts_with(['/', '#']) && (is_limit || line.contains("A limit"));
        if is_limit && line.starts_with("#[should_panic") {
            complaints.push(format!("line {number}: mark an expected failure as a known issue"));
        }
        let attribute = line.strip_prefix("#[").or_else(|| line.strip_prefix("#!["));
        if attribute.is_some_and(|text| SWITCHES.iter().any(|switch| text.starts_with(switch))) {
            complaints.push(format!("line {number}: `{line}` hides a problem; fix or delete it"));
        }
    }
    complaints
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_may_reach_the_limit_but_not_pass_it() {
        assert!(complaints(&"line\n".repeat(MOST_LINES)).is_empty());
        assert_eq!(complaints(&"line\n".repeat(MOST_LINES + 1)).len(), 1);
    }

    #[test]
    fn an_expected_failure_cannot_hide_as_a_limit() {
        assert_eq!(
            complaints("// A limit: none.\n#[test]\n#[should_panic]\nfn fails() {}").len(),
            1
        );
    }

    #[test]
    fn a_switched_off_test_is_reported_with_its_line() {
        let source = format!("#[test]\n    #[{} = \"slow\"]\nfn skipped() {{}}", SWITCHES[0]);
        assert!(complaints(&source)[0].starts_with("line 2:"));
    }
}
