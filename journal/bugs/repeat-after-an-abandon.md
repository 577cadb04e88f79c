# After an abandon, a repeat paid twice or dropped the wrong batch

**Found by** two independent models, testing daily use and the clients.

**How it showed.** After an abandon, a repeated `batch submit --sequence 0` was accepted and paid for again. A repeated
`batch abandon heron/0` dropped the good replacement. The service's `DELETE` of that replacement answered 200, and dropped
nothing. So did `batch abandon heron/0@1 --epoch 0`.

**Cause.** The network knows a repeat by its epoch. The command line filled in the present one, and the service 0.

**Fix.** [The batches that have had the number decide](../a-number-without-an-epoch.md), in one file that both use. A name and an
`--epoch` that contradict each other are refused.

**Cost.** To abandon a batch whose number was used before takes its whole name. To pay again for the very batch that was
abandoned, under `--sequence`, takes `--epoch`. Once a rollup has abandoned anything, both commands read its history unless they are
given `--epoch`, and so wait while no coordinator can read that.

**Test.** `a_command_about_a_batch_is_the_same_request_after_abandons_a_rewind_and_new_terms`,
`a_call_of_the_service_is_the_same_request_after_abandons_a_rewind_and_new_terms`.
