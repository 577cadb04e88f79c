# A provider's error with no envelope shows the URL's key

**Found by** an independent model, testing the bridge's fixes. **It is open.**

**How it showed.** A body of only a code and a message, with HTTP 200, gave "the Ethereum node failed: bad key KEY" in a command's output. Coordinators pass on no words of their node. Eleven other shapes of error leaked nothing.

**Cause,** from reading. `ethereum/node.rs` takes the secret only out of an answer that parses.

**A fix to try.** Take it out where the error is made.

**Test.** The case `key_in_a_bare_error`, of the group `open`.
