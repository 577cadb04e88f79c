//! `coppice lab-provers`, which only the lab starts.

use crate::failure::Outcome;

pub(crate) fn run() -> Outcome {
    Ok(coppice_lab::live::fleet::host()?)
}
