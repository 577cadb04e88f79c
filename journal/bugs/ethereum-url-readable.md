# Anybody on the machine could read the key in the Ethereum URL

**Fixed.** Found by an independent model, testing what the product assumes of providers.

**How it showed.** `coordinator init --ethereum-url` wrote the URL into a `node.toml` of mode 0644.

**The cause.** The file had no secret when its mode was chosen.

**The fix.** Only its owner may read it, also without a URL, since one may be filled in later.

**What it cost.** A file from an earlier release keeps its mode, until its owner runs `chmod 600`.

Test: `only_its_owner_can_read_the_key_in_an_ethereum_url`.
