//! Syncs fail for a while, as on a thin pool that is full. The bytes stay readable, and later syncs
//! succeed without them. The nodes start again and go on, and then their machines reboot.

use std::time::Duration;

use rand::Rng;

use super::strike::DISTURBANCE;
use super::{LONGEST, Strike};
use crate::host::Host;
use crate::plot::CHAOS;

const REBOOT_TAKES: Duration = Duration::from_millis(500);

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let (world, nodes) = (strike.world, strike.victims());
    strike.fail_stores(&nodes, |ailments| &mut ailments.failing_syncs).await;
    let pause = strike.draws.random_range(Duration::ZERO..LONGEST);
    world.sleep(pause.min(CHAOS.saturating_sub(world.now()))).await;
    let reboot = Strike { name: "reboot after a failed sync", length: REBOOT_TAKES, ..strike };
    reboot.each(&nodes, Host::cut_power);
    reboot.keep_down(DISTURBANCE, &nodes).await;
}
