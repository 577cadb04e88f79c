# A cancel cancelled nothing, and a finished command cancelled another change

**Found by** an independent model, testing clients during changes of members and amendments. Each showed in every run, with no fault.

| how it showed | cause | fix |
|---|---|---|
| A majority ran `coordinator cancel`, with status 0. One more consent then removed a member | The command signed nothing if its list was the latest agreed, whatever was pledged | It signs whenever a change or a pledge exists, and so replaces the signer's pledge |
| `rules set` of the value in force ended with 0, and did not replace the signer's other consent | The same | If the signer backs another amendment, it is refused |
| `cancel` after the change was complete ended with 0 | The same | It is refused |
| A finished `coordinator remove`, run again by a majority, gave up a later change and retired its newcomer for good | Its list was the present members, which is a cancel | A request that holds both now and after the change under way signs nothing |
| After a removal, two consents of three members "lacked a majority" | Consents were counted only when one came | They are counted again when the quorum changes |
| `cancel --wait` never ended if the change was completed first. A second independent model found this | A new era voids all pledges, and the wait looked only for a rival change | The wait ends once no pledge is left |
| It also found that a finished `replace A C` still cancelled `replace C D`, and that `add` left its signer's own cancel standing | The first fix covered only requests that hold afterwards | Only `cancel` ever signs for the present members |
| A third found that such an `add --wait` then exited with 3, and that `add X` after one's own `remove X` exited with 0 | The wait went by the serial | It goes by the members, which [a later entry](statuses-of-late-consents.md) tests. That `add` is refused |

**Cost.** If a majority cancels while only pledges exist, that is a change with the same members, and begins an era.

**Tests.** `a_consent_can_be_taken_back_and_a_finished_command_cancels_nothing`, `consents_to_an_amendment_are_counted_again_when_the_members_change`
