# Addresses have a checksum for people, and stay in lower case for programs

**The problem.** `coppice wallet transfer 0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAe1 5000000` was paid.
The last digit is mistyped, and Ethereum's tools refuse the address for its
[EIP-55](https://eips.ethereum.org/EIPS/eip-55) checksum. We also printed only lower case, so an address
that was copied from us had no checksum to fail.

Refusing is one rule in `Address::from_str`, which every argument, URL and file goes through. The choice
was where to write the checksum.

| option | against it |
|---|---|
| Everywhere, JSON too | `docs/api/http.md` promises lower case, and clients compare addresses as strings. The explorer itself does |
| A second, checksummed field beside each address | doubles every address in the schema, and gRPC has no use for it |
| **In text for people. JSON fields stay in lower case** | the explorer needs its own Keccak-256, since browsers have none: 35 lines, tested against the Rust |

Genesis files and `prover.toml` are edited by hand, so they are written with checksums. The genesis text that
the API serves is not. The refusal does not show the right checksum, or a user would paste it with the slip.

*Wrong guess:* that `Display` reached only people. A coordinator's certificate has its address as the common
name, and stock clients pin those bytes. The published vectors caught the change.
