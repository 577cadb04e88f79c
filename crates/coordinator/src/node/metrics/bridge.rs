//! The metrics of a network that has a bridge. Times are Ethereum's.

use coppice_market::BridgeView;
use coppice_telemetry::Scrape;

use crate::replica::{Bar, Replica};

pub(super) fn measure(replica: &Replica, scrape: &mut Scrape) {
    let market = replica.market();
    let Some(bridge) = market.bridge() else { return };
    let help = "The contract has a sheet that this network never made, or has lost";
    let is_contradicted = matches!(replica.bar(), Some(Bar::Contradicted(_)));
    scrape.flag("coppice_bridge_contradicted", help, is_contradicted);

    let news = replica.chain.lock();
    let is_in_trouble = news.trouble.is_some() || news.finalized_trouble.is_some();
    scrape.flag("coppice_ethereum_in_trouble", "Its Ethereum node fails, or lags", is_in_trouble);
    if let Some(evidence) = news.evidence {
        let help = "The time of the contract's latest sheet, from which its timeout runs";
        scrape.gauge("coppice_bridge_sheet_time_seconds", help, evidence.posted.time as f64);
    }
    if replica.is_in_service() {
        let BridgeView { is_frozen, deposit_count, sightings, .. } =
            bridge.view(market.membership());
        scrape.flag("coppice_bridge_frozen", "A majority has seen the contract frozen", is_frozen);
        scrape.gauge("coppice_bridge_deposits", "Deposits credited so far", deposit_count as f64);
        let times = sightings.iter().filter_map(|it| Some((it.coordinator, it.time? as f64)));
        let help = "The time of the last finalized block that a member has reported";
        scrape.gauges("coppice_member_ethereum_time_seconds", help, "member", times);
    }
}
