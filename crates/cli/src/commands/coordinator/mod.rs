//! `coppice coordinator`

mod accept_rollback;
mod add;
mod anchor;
mod backup;
mod cancel;
mod consent;
mod init;
mod list;
mod remove;
mod replace;
mod restore;
mod resume;
mod rollback;
mod upgrade;
mod verify_backup;

use crate::failure::Outcome;
use crate::output::Output;

const EXAMPLES: &str = "\
A change needs the consent of a majority of the present coordinators. Each of them runs the same
command, with the key of its own node, within a day of the others. To replace west with east:
  1. East makes a key and a config file, sends its card to the others, and starts its node:
       coppice coordinator init east --join --host east.example.org
       coppice node --config east/node.toml
  2. Each coordinator consents:
       coppice coordinator replace 0xWest.. EASTS_CARD --keystore north/key.json --wait
  3. East catches up, takes over, and west stops by itself.";

#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub(crate) enum Command {
    /// Make a new coordinator's key and commented config file
    Init(init::Arguments),
    /// Give a new machine its trust anchor: who the members are
    Anchor(anchor::Arguments),
    /// Tell a node that waits for its operator that the members have not changed
    Resume(resume::Arguments),
    /// Show the coordinators, and any change that is proposed or under way
    List(list::Arguments),
    /// As a client, believe the coordinators again after they have announced a rollback
    AcceptRollback(accept_rollback::Arguments),
    /// Consent to adding coordinators
    Add(add::Arguments),
    /// Consent to removing coordinators
    Remove(remove::Arguments),
    /// Consent to putting a new coordinator in the place of another
    Replace(replace::Arguments),
    /// Consent to giving up a change whose newcomers have yet to catch up
    Cancel(cancel::Arguments),
    /// Write all that a restore needs into one file, while the node runs
    Backup(backup::Arguments),
    /// Check that a backup is whole, and say what it holds
    VerifyBackup(verify_backup::Arguments),
    /// Put a backup on a new disk or machine, and say what comes next
    Restore(restore::Arguments),
    /// Sign, offline, for beginning the network again from its newest backup
    Rollback(rollback::Arguments),
    /// Try this release's migration, and consent to its rules
    Upgrade(upgrade::Arguments),
}

impl Command {
    pub(crate) async fn run(self, output: Output) -> Outcome {
        match self {
            Self::Upgrade(arguments) => upgrade::run(arguments, output).await,
            Self::Init(arguments) => init::run(arguments, output).await,
            Self::Anchor(arguments) => anchor::run(arguments, output).await,
            Self::Resume(arguments) => resume::run(arguments, output),
            Self::List(arguments) => list::run(arguments, output).await,
            Self::AcceptRollback(arguments) => accept_rollback::run(arguments, output).await,
            Self::Add(arguments) => add::run(arguments, output).await,
            Self::Remove(arguments) => remove::run(arguments, output).await,
            Self::Replace(arguments) => replace::run(arguments, output).await,
            Self::Backup(arguments) => backup::run(arguments, output).await,
            Self::VerifyBackup(arguments) => verify_backup::run(arguments, output).await,
            Self::Restore(arguments) => restore::run(arguments, output).await,
            Self::Rollback(arguments) => rollback::run(arguments, output).await,
            Self::Cancel(arguments) => cancel::run(arguments, output).await,
        }
    }
}
