# A long download from the only coordinator in reach never ended

**How it showed.** On a network of one member, a daemon on a line of 150 kB/s was offered a leaf of 6 MB. It dropped the download after 30 s
and began again, for ever, so it claimed nothing.

**Cause.** A copy that had won no race against another counted as progress only once in 30 s. That is also the client's usual patience, which ran out first.

**Fix.** Every byte that comes keeps the call from being given up. Only a copy that has won a race also keeps it from being hedged (`client/src/transport/download.rs`).

**Cost.** If the only coordinator that answers sends very slowly, the client waits for up to an hour. It cannot tell that from a slow line.

**Test.** `a_download_that_has_no_rival_may_outlast_the_client_s_patience`, `a_lone_slow_sender_holds_a_download_only_until_another_is_back`
