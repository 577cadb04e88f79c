# Stray errors kept deposits from being credited

**Fixed.** Found by an independent model, testing behind true providers that answered some requests with "Internal error".

**How it showed.** With one such answer in ten, no deposit was credited. With one in four searches of logs, a claim's range shrank to a few blocks, and it never ended.

**The cause.** A member's word needs two whole reads in a row, of about 11 requests each, and one error failed a read. The search of logs took each error for a range that was too wide.

**The fix.** A read whose error has a general code (-32603 or -32000), and blames neither the request nor the load, is repeated at once, up to four times and within 3 s.

**What it cost.** A lasting error of that kind, such as a pruned state, takes five requests where it took one.

Test: `stray_errors_fail_no_read_of_the_bridge`.
