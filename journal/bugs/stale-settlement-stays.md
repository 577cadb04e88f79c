# A stale settlement was never withdrawn

**Fixed.** Found by an independent model, testing the settler behind full blocks.

**How it showed.** A settlement had waited in the pool for 21 blocks when the operator rewound. Its replacement was called underpriced for 15 blocks, and then the orphans settled for good.

**The cause.** At the bound that waiting may reach, the poster repeats its last price, whatever the transaction. It also let a replacement wait for three blocks.

**The fix.** The settler notes which batches it has sent, and retracts the offer when they are no longer due. The next offer then goes out at once, a quarter above all that was sent under that nonce.
Outbidding at every change of the payload would have been wrong: a busy rollup's settlement grows with each batch, and would have raised its own tip to the cap.

**What it cost.** A quarter more for each rewind that meets a waiting settlement. One that already offers the user's cap cannot be replaced.

Test: `a_retracted_transaction_is_replaced_at_once_however_long_it_has_waited`. It covers the poster, and not the settler's decision.
