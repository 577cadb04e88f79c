//! A file for each command that spans several parts. The other two are in `membership/`.
//!
//! Each has a preview, which holds every reason to refuse and changes nothing, and then the change
//! itself, which cannot fail. Coordinators run the same previews to keep junk out of the log and
//! off their disks.

mod abandon;
mod announce;
mod arrivals;
mod checkup;
mod claim;
pub(crate) mod consents;
pub(crate) mod custody;
mod deliver;
mod give_back;
mod hint;
mod missing_inputs;
mod orders;
mod reading;
mod sighting;
pub(crate) mod submit;
mod upload;

pub(crate) use submit::{profile_of_batch, seal_time};
