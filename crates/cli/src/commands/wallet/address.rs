//! `coppice wallet address`

use serde_json::json;

use crate::failure::Outcome;
use crate::options::Whose;
use crate::output::Output;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    whose: Whose,
}

pub(crate) fn run(arguments: Arguments, output: Output) -> Outcome {
    let address = arguments.whose.address()?;
    output.print(&json!({ "address": address }), address);
    Ok(())
}
