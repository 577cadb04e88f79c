# Old members whose anchors are restored too can serve without a change that they have forgotten (open)

**How it showed.** In a test. Three members grew to five while one founder was away, and took a payment. The other two founders got back their disks *and their anchors*
from before that. With the newcomers out of reach, the three founders served without the payment. Only two disks of five were old.

**Cause.** No founder holds any trace of the change. They are just what a network that never grew would be, after two reboots.

**Why no fix is whole.** Let one member grow to three, and then get back its disk and its anchor while it cannot reach the other two. Every byte that it can read is that of
a network of one after a reboot, which must serve. So something must survive the restore, and the anchor is that thing: the runbook says never to restore it.

**It goes on after they have met.** A node that [reaches its other members](bug-stranger-heard-first.md) takes no introduction. So once the links were back the founders
still served without the payment, and the newcomers, who hold it, did not serve. Nothing excuses this part: a founder that is shown the change could stop.
That would also stop founders who were [all restored on purpose](bug-newcomer-of-a-lost-change.md), until their newcomer is stopped. It was not tried.

**What could narrow it.** Newcomers could get no vote until every old member that stays has the change. That would cover the run above, and stop growth while a member is away. It was not tried.

**Test.** `founders_that_have_met_no_newcomer_do_not_serve_without_a_payment_that_those_hold` and
`founders_that_have_forked_stop_serving_once_the_newcomers_reach_them` are expected to fail.
