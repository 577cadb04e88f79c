# A daemon whose URL was silent at its start idled

**Found by** an independent model, testing [the provisional guess of a network](daemon-guesses-its-network.md).

**How it showed.** A daemon with `--stake` took no jobs from its URL's return until its longest lease had ended. If the URL stayed away, it never topped up.
And it logged a mistake in its settings as "left the network", and waited.

**Cause.** Staking could be turned on only by ending one daemon and starting another. Every error on a guessed network was put down to the guess.

**Fix.** The daemon has its target from the start, under a cap that is lifted while it runs. The cap is the account's stake there, unbonding included, or the last target that a URL confirmed.
An account with no stake there has a cap of zero. An error ends the process, unless the URLs lead elsewhere or the cap has caused it.
To top up in full wherever the account has stake would be simpler. But a larger stake that was meant for a new network would then be locked on the old one.

**Cost.** A raised target still waits for a URL, and so does an account that has lost or withdrawn all its stake. Settings that suit only a new network end a daemon that has guessed the old one.

**Test.** `a_daemon_whose_url_is_down_restores_its_stake_and_later_raises_it_under_a_lease`, `a_daemon_whose_url_is_down_exits_for_a_mistake_in_its_settings`.
