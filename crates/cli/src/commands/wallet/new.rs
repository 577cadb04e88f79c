//! `coppice wallet new`

use coppice_protocol::Key;
use serde_json::json;

use crate::failure::Outcome;
use crate::options::KeystoreOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
Examples:
  coppice wallet new
  coppice wallet new hot --password-file password.txt";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// What to call the wallet [default: default]
    name: Option<String>,
    #[command(flatten)]
    keystore: KeystoreOptions,
}

pub(crate) fn run(arguments: Arguments, output: Output) -> Outcome {
    arguments.keep(&Key::random(), output)
}

impl Arguments {
    pub(super) fn keep(&self, key: &Key, output: Output) -> Outcome {
        let file = self.keystore.store(self.name.as_deref(), key)?.display().to_string();
        let address = key.address();
        let text = format!("The key of {address} is in {file}.\nKeep that file and its password.");
        output.print(&json!({ "address": address, "keystore": file }), text);
        Ok(())
    }
}
