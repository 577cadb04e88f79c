# A copy of a refused upload could apply later

**Found by** the seeded story of every kind of request, once it had uploads (seed 24).

**How it showed.** `upload_program` was refused. The rollup later awaited that program, and a gateway's copy of the refused request stored it.

**Cause.** Uploads did not go through `client/settle.rs`. The SDK signed them with no look and no expiry, and passed one coordinator's refusal on as final.

| option | verdict |
|---|---|
| Have the market void a refused upload | Not built. The owner's own second try has the same bytes |
| Settle every upload | Not built for witnesses. It adds two round trips to each, on a batch's critical path, and a large batch's doubts would push a signer's orders out |
| **Settle programs, and call no witness's refusal final** | Chosen. A witness can apply only while its batch is open |

**Fix.** A program is looked at, signed with an expiry and confirmed, as a batch is. The market says `expired` before `not_awaited`, so that the doubt can end. A refused witness is `Error::Unsettled`.
No signed bytes change their meaning: release 0.2.0 already obeyed an upload's expiry.

**Cost.** One more round trip for a program. A witness that is sent with the wrong key ends in doubt, and not as refused.

**Left.** The SDK of 0.2.0 still signs uploads with no expiry. That is [the limit](refused-then-applied.md) of every such request.

**Tests.** `a_copy_of_a_refused_upload_stores_nothing`. The seeded story no longer excuses uploads.
