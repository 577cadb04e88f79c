# A request with a head of 40 kB was taken, where the bound is 32 KiB

**How it showed.** A read over HTTP/1.1 with a cookie of 40 kB got its answer.

**Cause.** The bound was only the size of hyper's buffer, which one read may go past. Hyper has an exact bound, but its builder for both versions of HTTP does not offer it.

**Fix.** The port looks at a connection's first bytes itself, and uses the builder for that version (`coordinator/src/server/clients/mod.rs`).

**Cost.** None.

**Test.** `a_request_s_head_may_have_32_kib_and_not_a_byte_more`
