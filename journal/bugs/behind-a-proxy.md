# Behind a proxy, the errors did not say what to do

**How it showed.** With one URL of a proxy that ends TLS, a command ended with "the certificate is not a coordinator's own". And nginx's limit of 1 MiB refused a batch,
which the client sent about 35 times. It then said that the network "gave no answer in 99ms", after 9.6 s.

**Cause.** A member that the client finds by itself must show its own certificate. An HTTP status without a gRPC status counted as a broken connection. The time was that of the last of four rounds.

**Fix.** The first error now says to give every member's URL. To believe the user's authorities about members that the user never named would also work, but it widens whom a client trusts.
A 413 is now `unsupported`, with advice. The client tries other coordinators, and stops once most have said so. The time covers the whole call.

**A wrong guess.** `too_large` looked like the right code. But that refusal promises that no copy will ever apply, and a member without a proxy may have taken one.

**Test.** `a_proxy_s_limit_on_a_body_is_named_and_not_retried`.
