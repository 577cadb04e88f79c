# `rollup deploy` lost the contract that it had paid for

**Fixed.** Found by an independent model, testing behind a proxy that played real providers.

**How it showed.** After the wait for finality, one HTTP 429 gave status 5, and a null receipt "was another, or failed". The contract existed, and its address was never printed.

**The cause.** The address came from one request for the receipt, and null was taken for failure.

**The fix.** The address follows from the sender and the nonce, and is told as the transaction is sent. Success takes code at that address, and the receipt or else the transaction in the block that used the nonce.
Code alone would not do, since another creation may have used the nonce. Any failure after the sending has status 5, and names the address.

**What it cost.** One more request.

Test: `a_contract_is_named_without_its_receipt`.
