# Anybody on the machine could read the key in the Ethereum URL

**Fixed.** Found by an independent model, testing what the product assumes of providers.

**How it showed.** `coordinator init --ethereum-url` wrote the URL into a `node.toml` of mode 0644. And, by reading, a node's own error text went into logs and the public `/v1/node` as it came.

**The cause.** The file had no secret when its mode was chosen.

**The fix.** Only its owner may read it, also without a URL, since one may be filled in later. The transport strikes the URL's user, password, path and query out of every error that the node sends.

**What it cost.** A file from an earlier release keeps its mode, until its owner runs `chmod 600`.

Tests: `only_its_owner_can_read_the_key_in_an_ethereum_url`, `a_node_that_repeats_the_secret_in_its_url_is_not_quoted_on_it`.
