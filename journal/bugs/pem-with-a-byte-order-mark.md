# A PEM file with a byte order mark was refused

**How we knew.** An independent model, testing workers on bad hosts, saved a `credential.pem` as some editors do.

**Cause.** The PEM reader looks for `-----BEGIN` at the start of a line. A coordinator's `[tls]` files and a client's roots had the same flaw.

**Fix.** All go through `tls::plain_pem`. It drops every mark, since a chain may have been joined from several files. It costs nothing.

**Tests.** `a_credential_may_have_been_saved_by_an_editor` and `certificates_and_keys_may_have_byte_order_marks`.
