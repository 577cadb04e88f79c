# `docker compose down` and `up` lost the keys, and could found several networks

**How it showed.** By reading, and then by running a founder's script with no key beside the old cards: it made a new
key, replaced its card, and went on to a new genesis file.

**Cause.** Each container's home was a volume with no name, which `down` forgets, while the founders' cards had a name
and stayed. The trust anchor was on the same volume as the data.

**Fix.** Each founder has two named volumes: one for its key, settings and anchor, and one for its data. The prover
has one. A founder that finds its own card and no key stops, and says what to do.

**Cost.** None.

**Test.** `each_founder_has_one_named_volume_for_its_data_and_another_for_its_key_and_anchor` and
`a_founder_that_has_lost_its_key_does_not_found_a_second_network`. The compose file itself has not been run under Docker.
