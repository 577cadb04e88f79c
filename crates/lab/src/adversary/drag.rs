//! The dragger: says that all is well and never delivers. Only the clock gives it away.

use super::{Conduct, Plan};

pub(super) fn plan(honest: Plan) -> Plan {
    Plan { conduct: Conduct::Drag, delivers_after: None, ..honest }
}
