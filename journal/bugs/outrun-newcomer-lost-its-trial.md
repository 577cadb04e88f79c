# A new prover whose first offer lost a race waited two more minutes for work

**How it showed.** In `scale`, one of five newcomers was offered a copy of a job that was proved 0.1 s later, and nothing else.

**Cause.** Any offer counted as a machine's trial, even one that measured nothing.

**Fix.** An idle machine of which nothing is known is still owed its trial.

**Cost.** None.

**Test.** `honest_provers_do_well_in::scale`, and `a_newcomer_whose_first_offer_is_outrun_is_still_owed_a_trial`.
