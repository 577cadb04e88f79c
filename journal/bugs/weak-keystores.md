# A stolen keystore's password was cheap to guess

**How it showed.** By reading: new keystores used scrypt with `n` = 8,192, `r` = 8 and `p` = 1, a thirty-second of geth's work.

**Cause.** The costs were copied from Foundry, a tool for development.

**Fix.** `n` = 16,384, `r` = 8 and `p` = 5, which OWASP's Password Storage Cheat Sheet lists as one of its equal minimums.
That is ten times the work, and still under a third of geth's. Geth's own costs need 256 MiB in every command and daemon,
and Python's and Node.js's scrypt refuse over 32 MiB unless they are told otherwise. A keystore that geth made still opens.

**Cost.** Each command that opens a key takes about 0.2 s more. Old keystores stay as they are.

**Test.** `a_guess_at_a_new_keystore_s_password_costs_what_owasp_asks`.
