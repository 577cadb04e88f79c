# After two changes of members in a row, the members cannot be listed

**How it showed.** A member consented to a second change while its own removal was under way. When the others then
agreed to that change, `coppice coordinator list` and `coppice audit` failed for good, no anchor was renewed, and a node
on an empty disk never caught up.

**Cause.** The market kept the leaver's consent into the next era, and put it among those of the agreement. The chain's
checker reads only as many consents as the era has members, so it missed one that counted.

**Fix.** A consent counts only in the era in which it was given. A new era drops those that wait, and refuses one that
was signed before it began.

**Cost.** A rule of the market changes. Whoever consented during a change must do so again after it.

**Test.** `a_consent_counts_only_in_the_era_in_which_it_was_given`
