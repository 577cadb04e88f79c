//! `coppice completions`

use clap::CommandFactory;
use clap_complete::Shell;
use serde_json::json;

use crate::Cli;
use crate::failure::Outcome;
use crate::output::Output;

const EXAMPLES: &str = "\
Examples:
  source <(coppice completions bash)
  coppice completions fish > ~/.config/fish/completions/coppice.fish";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The shell that will read the script
    shell: Shell,
}

pub(crate) fn run(arguments: &Arguments, output: Output) -> Outcome {
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut Cli::command(), "coppice", &mut script);
    let script = String::from_utf8_lossy(&script);
    output.print(&json!({ "script": script }), &script);
    Ok(())
}
