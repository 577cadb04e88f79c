# A suspension was refused during a pending resumption, which then applied

**Found by** an independent model, reading the code. The test then reproduced it.

**How it showed.** `rules suspend` got "suspended already". The system took work again once the notice period had ended.

**Cause.** An urgent amendment was checked only against the present, and left the pending ones alone.

| option | verdict |
|---|---|
| Refuse it, and advise `rules cancel` | Not built. An urgent step would need a second command from a majority |
| Void only the resumption | Not built. Its amendment may have other changes, and every reader takes an amendment as a whole |
| **Accept it, and cancel that amendment and the later ones** | Chosen. The later ones were checked against it |

**Cost.** The other changes of the cancelled amendments must be agreed again. Earlier amendments stay.

**Test.** `a_suspension_cancels_a_pending_resumption_and_the_amendments_behind_it`.
