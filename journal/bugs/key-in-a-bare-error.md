# A provider's error with no envelope shows the URL's key

**Found by** an independent model, testing the bridge's fixes.

**How it showed.** A body of only a code and a message, with HTTP 200, gave "the Ethereum node failed: bad key KEY" in a command's output. Coordinators pass on no words of their node. Eleven other shapes of error leaked nothing.

**Cause.** `ethereum/node.rs` takes the secret only out of an answer that parses.

Alloy also takes for an error a bare object with a code and a message, and a *result* of that shape, which it decodes after every layer. The second leaked too.

**Fix.** The layer next to the wire turns all three shapes into one error, and takes the secret out of that.

**Cost.** Each result is scanned once more.

**Test.** `the_secret_is_left_out_of_an_error_wherever_in_its_answer_a_node_puts_that`.
