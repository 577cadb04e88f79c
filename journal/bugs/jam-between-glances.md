# The simulation missed a jam that lasted less than a glance

**How it showed.** Seed 60800023 broke `the_guilty_are_slashed`: a staller was slashed 75 s after its expiry, on a calm network.

**Cause.** The check was wrong. At 25.6 s one member of five reported a delay of 6.4 s, while two were silent and so counted as no better. The market granted a grace of 119 s, as its rule says.
A moment later the silent ones were heard again. The check works the grace out from the same readings, but looked only every 100 ms, and saw none.

*A wrong guess:* 75 s is also the longest that a queue may hold a frontier. Prints of the market showed every frontier moving, and the grace's end.

**Fix.** The check reads each node's delays at every tick. It then finds the grace's end within 0.8 s of the market's.

**Test.** The planted bug `staller-is-forgotten` still fails seeds 60000000 and 60000001.

**What it costs the product.** One member's delay, while a minority is silent, can put off every slash for minutes. That is the rule, and loses no bond.
