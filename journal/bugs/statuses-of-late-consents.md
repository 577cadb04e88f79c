# A late cancel succeeded, and a repeated amendment was refused

**Found by** an independent model, reading [the earlier fixes](consents-not-taken-back.md). The third row came from looking for the same mistake elsewhere.

| how it showed | cause | fix |
|---|---|---|
| `coordinator cancel` after a completed change ended with 0 if anybody had a consent open | Any pledge counted as something to cancel | Only a change under way, or the signer's own pledge, counts then |
| A repeat of an agreed `rules set` ended with 3 if its signer backed another, or another had been agreed since | Only the last amendment counted, and only with no pledge | Any agreed amendment counts, unless a later one or the signer's pledge undoes it |
| A consent that was held up while a change completed became a consent to undo that change | Its list was made in one era, and its date was read in the next | `Signer::consent_in_era` looks at the era after it has read the date |

**Cost.** One more read for each consent. After a completed change, a member who backs nothing gets 3 from `cancel`, and cannot void another's pledge that way.

**Left on purpose.** `rules set price=1` still ends with 3 while its signer backs `price=2`. Success would say that the pledge is gone.

**Tests.** `an_exit_status_is_about_the_signers_own_request_whatever_else_is_pledged`, `a_cancel_that_the_change_overtakes_is_no_consent_to_undo_it`
