//! `coppice wallet address`

use serde_json::json;

use crate::failure::Outcome;
use crate::options::Whose;
use crate::output::Output;

const EXAMPLES: &str = "\
Example:
  coppice wallet address hot";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    whose: Whose,
}

pub(crate) fn run(arguments: Arguments, output: Output) -> Outcome {
    let address = arguments.whose.address()?;
    output.print(&json!({ "address": address }), address);
    Ok(())
}
