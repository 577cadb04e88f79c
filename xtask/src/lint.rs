//! `cargo xtask lint`: linters for the Python, JavaScript and Solidity, and type checkers for what is no test.
//!
//! The files that release 0.3.0 had are exempt. The tools are pinned in `xtask/lint/`, and need Python and npm.
//!
//! `solhint.json` switches off some of solhint's advice. NatSpec's tags would repeat each name. The compiler
//! checks imports, by forge's remappings. Four rules on gas would reorder or shorten what EIP-712 fixes, or
//! blur a bound, and a test limits the gas instead. Immutables are in mixed case, as their getters are.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::{run, target_directory};

/// Release 0.3.0.
const EXEMPT_TREE: &str = "752e4b5f";
const TOOLS: &str = "xtask/lint";
/// TypeScript checks only the JavaScript files that have this line, and so not the exempt ones that they import.
const TYPE_CHECK_MARK: &str = "// @ts-check";

const PYTHON: &[&str] = &["py"];
const JAVASCRIPT: &[&str] = &["js", "mjs"];
const SOLIDITY: &[&str] = &["sol"];

const MYPY: &str = "mypy --disallow-untyped-defs --follow-imports=silent --ignore-missing-imports \
                    --explicit-package-bases --cache-dir=/dev/null";
const TSC: &str = "tsc --allowJs --noEmit --strict --target es2023 --module preserve \
                   --typeRoots xtask/lint/node_modules/@types --types node";

pub(crate) fn check(root: &Path) -> Result<()> {
    let exempt = git_lines(root, &format!("ls-tree -r --name-only {EXEMPT_TREE}"))?;
    let present = git_lines(root, "ls-files --cached --others --exclude-standard")?;
    let all = Vec::from_iter(present.difference(&exempt).filter(|it| root.join(it).is_file()));
    let sources = Vec::from_iter(all.iter().copied().filter(|path| !is_test(path)));
    for path in of_kind(&sources, JAVASCRIPT) {
        let is_marked = fs::read_to_string(root.join(path))?.contains(TYPE_CHECK_MARK);
        ensure!(is_marked, "{} needs the line `{TYPE_CHECK_MARK}`", path.display());
    }

    let (python, node) = (install_python_tools(root)?, install_node_tools(root)?);
    let steps = [
        (&python, "ruff check --no-cache --config xtask/lint/ruff.toml", of_kind(&all, PYTHON)),
        (&python, MYPY, of_kind(&sources, PYTHON)),
        (&node, "oxlint --deny-warnings", of_kind(&all, JAVASCRIPT)),
        (&node, TSC, of_kind(&sources, JAVASCRIPT)),
        (
            &node,
            "solhint --disc --noPoster --max-warnings 0 --config xtask/lint/solhint.json",
            of_kind(&all, SOLIDITY),
        ),
    ];
    for (folder, line, files) in steps.into_iter().filter(|(_, _, files)| !files.is_empty()) {
        let mut words = line.split_whitespace();
        let tool = words.next().expect("a step names its tool");
        eprintln!("==> {tool}, on {} files", files.len());
        run(Command::new(folder.join(tool)).current_dir(root).args(words).args(files))
            .with_context(|| format!("{tool} has complaints"))?;
    }
    Ok(())
}

fn is_test(path: &Path) -> bool {
    path.iter().any(|part| ["test", "tests", "testing"].iter().any(|folder| part == *folder))
}

fn of_kind<'a>(paths: &[&'a PathBuf], extensions: &[&str]) -> Vec<&'a PathBuf> {
    let is_of_kind = |path: &&PathBuf| {
        path.extension().is_some_and(|it| extensions.iter().any(|kind| it == *kind))
    };
    paths.iter().copied().filter(is_of_kind).collect()
}

fn git_lines(root: &Path, arguments: &str) -> Result<BTreeSet<PathBuf>> {
    let output = Command::new("git").current_dir(root).args(arguments.split(' ')).output()?;
    ensure!(output.status.success(), "`git {arguments}` failed; it needs a whole clone");
    Ok(String::from_utf8(output.stdout)?.lines().map(PathBuf::from).collect())
}

/// Returns the folder of the programs.
fn install_python_tools(root: &Path) -> Result<PathBuf> {
    let venv = target_directory(root).join("lint-python");
    let programs = venv.join("bin");
    run(Command::new("python3").args(["-m", "venv"]).arg(&venv)).context("it needs Python")?;
    let mut pip = Command::new(programs.join("pip"));
    pip.args(["install", "--quiet", "--disable-pip-version-check", "--requirement"]);
    run(pip.arg(root.join(TOOLS).join("requirements.txt")))?;
    Ok(programs)
}

/// Returns the folder of the programs.
fn install_node_tools(root: &Path) -> Result<PathBuf> {
    let mut npm = Command::new("npm");
    npm.args(["ci", "--silent", "--ignore-scripts", "--no-audit", "--no-fund"]);
    run(npm.current_dir(root.join(TOOLS))).context("it needs npm")?;
    Ok(root.join(TOOLS).join("node_modules/.bin"))
}
