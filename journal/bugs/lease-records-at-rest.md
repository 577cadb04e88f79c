# The outside check took a market with no bonds for one with no offers

**Found by** the outside check, in seed 91009: one node gave other lease records for one batch than the rest.

**Cause, as far as it is known.** That run's record is lost, and the seed passed when it ran again. But in the second run all five nodes showed a
[withdrawn offer](forger-ends-its-offer.md) as open after the market had come to rest, 125 s after its job was won. Such an offer holds no slot and no bond, which is all that the check waits for, and it lasts 150 s from its last receipt.
The nodes are read over 20 s, so it can end between two of them.

**A wrong guess** was that the offer never ended.

**A first fix, on that guess.** An offer that a node showed as open stood for its later record.

**Fix.** P15 compares the records exactly again. The run now waits until no tree shows an open offer before it calls the market at rest. If the guess was wrong, the difference will show again.
