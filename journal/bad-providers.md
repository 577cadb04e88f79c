# Ethereum behind a provider that refuses, lags and forgets

**The problem.** The client of the contracts had met only a perfect anvil. Behind proxies that played real providers, it [denied a deposit that was made](bugs/made-deposit-denied.md),
[paid a hundredfold](bugs/refusals-raise-the-tip.md), [lost a contract](bugs/deployed-contract-lost.md) and [never claimed](bugs/claim-under-a-rate-limit.md).
Each took something that the node did not show, or did not do, for a fact about the chain. Only the chosen options were built, and the others were argued.

## Was the deposit made?

| option | verdict |
|---|---|
| Its receipt | A repeat with `--nonce` has no hash, and some nodes keep no index of transactions |
| Logs, checked against the inbox's hash | Exact, but a node that prunes or lags leaves it unknown |
| The states around the block that used the nonce, found by bisection | Needs no log. But geth keeps 128 states, and two equal deposits in a block look alike |
| A file that notes the block | A second truth, and it would not bring back a pruned state |
| **States, and else logs** | Chosen, since clients drop different things. With neither, the outcome is unknown |

Looking for the deposit in one list of logs, and then checking a second list for gaps, would be wrong: behind a balancer the two may come from different nodes.
So there is one reader of events. It goes backwards, which is the way that the chains of hashes point, and asks only as far as it is read.

## When does a tip rise?

| sign | what it leads to |
|---|---|
| A refusal that is not about price, with nothing in the pool | Nothing. The look fails |
| The transaction was taken, or something is in the pool, and three blocks pass | A quarter more, up to three times the going tip. The provider may have lost it |
| "Underpriced", with nothing in the pool | The same, and the look fails |
| "Underpriced", with a pending nonce, for an offer that would have replaced our last, and the node has taken none of ours | A quarter more, up to the cap. That is a rival |
| The caller retracts the offer | A quarter more, at once |
| The base fee has passed the offer | The going fee, with the quarter more that a replacement needs |

A first design raised on every "underpriced". But at the bound, our own transaction is the one in the pool, so the poster would have outbid itself up to the cap.
The pending nonce also spares us each client's words for "already known".

## Who repeats what?

Alloy's layer repeats one request while the provider is busy: HTTP 429 and 5xx, the codes of rate limits, and broken connections. Its own policy would also repeat Infura's
"more than 10000 results", which shares a code with the rate limit, and "header not found", which after a reorg never passes. Any other error with a general code is repeated at once, four times at most. A transaction is repeated only by its poster.
A failure that is left repeats the whole read at a new block, within the user's patience.

Providers share no code for a range of logs that is too wide. So the width halves at any failure, and grows by an eighth at each success. With only the halving, stray errors would shrink it to one block for good.

## A claim on an old bridge

One `wallet claim`, with hourly sheets of one part each, 300 blocks apart. The sheets were really posted on anvil, and a proxy gave their logs those heights and counted. Each figure is one run, of a debug build on a busy machine.

| the bridge's age | requests in 0.4.0, with no limit | requests now | at 25 a second: time, and requests refused |
|---|---|---|---|
| A day | 104 | 61 | 2.4 s, 29 |
| A year | 18,109 | 1,140 | 46 s, 549 |

Of the year's, 1,074 are searches of logs: one pass for the sheets, and one for their parts. Each further part that sheets have adds a pass.

## Limits

- No real client or provider was tried. `testing/testbed/src/provider.rs` follows their documents.
- A claim needs every sheet's logs. Under a cap of 10 blocks, a year takes over half a million requests.
- A call that is not a creation, sent through a node with no receipts, has an unknown outcome. Only `bridge test-token` sends one.
