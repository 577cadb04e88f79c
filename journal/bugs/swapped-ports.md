# A card with its two ports swapped stopped a node, or the network

**Found by** an independent model, testing the runbook on real processes.

**How it showed.** A majority consented to a card whose public port and peer port had changed places. After its next restart that node never rejoined. With one or two members, no consent could be given to mend the card.

**Cause.** Peers and clients [fall back on older places](moved-member.md) unless the member proves its key at the new one. Both ports show the same certificate, so the wrong port passed, and the right one was never tried.

**Fix.** A handshake counts only at the port that was meant (`protocol/tls/port.rs`). In every release the peer port asks for the caller's certificate, and the public port does not. So nothing on the wire changes.

| other option | verdict |
|---|---|
| Refuse a card that swaps the present ports | Not built. A true move may do that, and a host has many names |
| A server name of its own for each port | Not built. Earlier releases use one name for both |

**What is left.** Clients of 0.2.0 have no older place to fall back on, as with any mistyped card.

**Test.** `cards_with_swapped_ports_cost_nothing_though_every_member_reboots`
