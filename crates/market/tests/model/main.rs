//! Models of the rules that keep one lying coordinator from costing an honest prover its stake,
//! explored whole by stateright. `journal/streams.md` has the rules and what the models leave out.
//!
//! Each rule is also switched off in turn, and the search must then find what it prevents.

mod complaints;
mod slashes;

use std::hash::Hash;

use stateright::{Checker, Model};

/// The names of the properties that some state breaks. If none does, every state has been visited.
fn broken<M>(model: M) -> Vec<&'static str>
where
    M: Model + Send + Sync + 'static,
    M::State: Hash + Clone + PartialEq + Send + Sync,
    M::Action: Clone + PartialEq,
{
    let checker = model.checker().spawn_dfs().join();
    let mut names = Vec::from_iter(checker.discoveries().into_keys());
    names.sort_unstable();
    names
}
