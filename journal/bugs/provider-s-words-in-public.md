# A coordinator published its Ethereum node's error messages

**Found by** an independent model, reading the code while it tested Ethereum's providers.

**How it showed.** The first 200 characters of a JSON-RPC error went into the node's public status, and into its log. A provider's message may repeat the key in its URL.

**The cause.** The coordinator passed on the text of every error of its Ethereum client.

**The fix.** It says only whether the node does not answer, refuses, or is on another chain. No filter would do, since a provider may quote any part of a key, or the operator's account.

**What it cost.** An operator runs `coppice audit` or `bridge watch` with that URL to see the provider's message.

Test: `a_node_s_own_words_are_not_passed_on`.
