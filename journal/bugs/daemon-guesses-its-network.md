# A daemon staked on a network that it had guessed, or found none after an upgrade

**Found by** an independent model, testing [the daemon's note of its last network](founders-never-noted.md).

**How it showed.** A node left one network and founded another. While it was paused, a daemon of a new account staked on the first network, and stayed there.
And a daemon of 0.2.0 that crashed under a lease, and came back upgraded while its only URL was down, logged nothing and was slashed.

**Cause.** The note was kept by URLs alone, a guess from it was final, and no earlier release had written one.

**Fix.** A guess is provisional. The daemon works there, stakes nothing, and keeps asking its URLs. When they answer it finishes its leases and follows them.
The note is kept for each account. Without one, the daemon tries each noted network that has had a member at its URLs, and takes one where a majority says that the account has bonds.
To add the account to the note's name would not have done: the same account's URL can change networks too. The SDK no longer guesses at all.

**Cost.** A daemon with a stake target starts its backends again when its URL comes back. Until then it does not make up for a slash. Both were [mended later](silent-url-idles-the-daemon.md).

**Test.** `a_daemon_stakes_only_on_the_network_that_its_url_names`, `a_daemon_whose_url_is_down_finds_its_lease_by_the_notes_of_any_client`.

**What cannot be had.** Earlier releases noted no founders. A home that only they have used, on a network that has never changed its era, holds no address but the dead URL. The daemon then says so, and waits.
