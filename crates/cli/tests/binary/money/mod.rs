//! A network whose money is a token: real coordinators, a real relay and a real anvil, by their commands.

mod endings;
mod founding;
mod network;
mod replacing;
mod starts;
mod story;
mod theft;
mod wrong_backup;
