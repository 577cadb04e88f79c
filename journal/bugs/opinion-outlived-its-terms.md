# A batch that raced a change of terms was never accepted

**How we knew.** Seeds 85001 and 85003 of the outside check did not come to rest. In each, an operator sent one batch over a thousand times, and got no answer.
It had first sent that batch together with a change of its rollup's terms.

**The cause.** A node checks a request once, and remembers its opinion. The opinion described the batch under the old terms, so the market refused every verdict.
Each new try kept the opinion alive. An opinion that the old proof system could not prove the batch would have stayed too, and been a wrong answer.

**The fix.** The docket notes the task that its opinion is about. The test is `a_batch_that_was_checked_before_a_change_of_terms_is_checked_again`.
