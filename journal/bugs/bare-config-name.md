# `prover init --config p.toml` failed

**Found by** an independent model, testing the daemon.

**How it showed.** It exited with 2, where `./p.toml` worked.

**Cause.** The folder of a bare name is the empty path, which cannot be made absolute.

**Fix.** `durable::create_folder` takes that for the present folder.

**Test.** That function's own.
