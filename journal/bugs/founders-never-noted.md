# A daemon with one URL could not restart while that coordinator was down

**Found by** an independent model, testing the clients.

**How it showed.** `prover init` was given one follower's URL. That node went down, and the daemon worked on. Restarted under a lease, it dialled only the dead URL, and lost its bond.

**Cause.** A client notes each era that it confirms, and dials those members at its next start. The founding era counted as known, so it was never noted.

**Fix.** A client that has no note writes the founders'. It says whom to dial, and demands no era of any answer. Release 0.2.0 reads it and passes over it.
At first the note also overruled a URL that answered as another network, and a test of that slip failed. It now stands in only for URLs that are down.
An independent model, testing this fix, lost the bond again (3 runs of 3) with a daemon that was given no network id, and so read no notes.
We then had such a client turn, after a second, to the one noted network that had had a member at its URL. That was wrong. An independent model paused a node
that had left one network and founded another, and a transfer was paid on the first. With notes of two networks for its URL, a daemon still could not restart.
Now a client with no id waits for its URLs. Only the daemon turns elsewhere: to the network on which it last worked with those URLs, which it notes in `last-networks/`.
To save every URL in `prover.toml` would have mended only the daemon, and only new files.

**Cost.** One synced file, at a machine's first use of a network.

**Test.** `a_client_with_one_url_finds_the_founders_again_while_that_one_is_down`.
`a_restarted_daemon_finds_its_network_without_its_url_or_says_that_leases_may_be_left`.

That note had [two gaps of its own](daemon-guesses-its-network.md).
