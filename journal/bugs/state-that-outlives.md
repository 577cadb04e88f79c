# State that outlived its batch, its outage or its process

Commit `6b74c621` fixed these.

| the fault | the fix | test |
|---|---|---|
| A win in an abandoned batch opened a panel that outlived the batch, and panicked every replica | An abandoned batch gets no panel | `a_proof_that_overrules_an_objection_starts_no_panel_in_an_abandoned_batch` |
| Separate reports of missing inputs added up to a failing batch | The reports must be unbroken | `two_short_outages_a_minute_apart_make_no_batch_failing` |
| Those reports left out a job that was proved, and still had a lease | They cover every job with a lease | `missing_inputs_save_the_bond_of_a_lease_that_outlasts_a_rival_s_win` |
| A node called itself whole without an unarchived root, or an undecided proof from before its restart | It is `repairing` until it has them | `a_batch_that_loses_its_root_while_it_waits_its_turn_is_failing_and_never_final`, `an_undecided_proof_is_restored_if_its_worker_is_lost_during_or_after_a_restart` |
