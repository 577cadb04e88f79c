//! A file for each command that spans several parts. The other one is in `membership/`.
//!
//! Each has a preview, which holds every reason to refuse and changes nothing, and then the change
//! itself, which cannot fail. Coordinators run the same previews to keep junk out of the log and
//! off their disks.

mod abandon;
mod announce;
mod claim;
mod deliver;
mod give_back;
mod hint;
mod missing_inputs;
mod orders;
mod program;
mod reading;
mod ready;
mod submit;
mod vote;
mod witness;

pub(crate) use missing_inputs::MissingInputs;
pub(crate) use submit::{profile_of_batch, seal_time};
pub(crate) use vote::Counted;
