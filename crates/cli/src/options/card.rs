//! A coordinator's card: its key's address, where clients reach it, and where its peers do.

use coppice_protocol::{Member, RpcUrl};

use crate::files::without_bom;

pub(crate) fn parse_card(text: &str) -> Result<Member, String> {
    let [address, rpc, peer] = without_bom(text).trim().split(',').collect::<Vec<_>>()[..] else {
        return Err(
            "give the card itself, as in $(cat north.card): three parts, with commas between"
                .into(),
        );
    };
    Ok(Member {
        address: address.parse().map_err(|error| format!("{error}"))?,
        rpc_url: rpc.parse::<RpcUrl>().map_err(|error| error.to_string())?.to_string(),
        peer: peer.into(),
    })
}
