# A prover with an unfit backend was told to start

**How it showed.** A daemon's backend had other keys than the network's. The daemon's own `/readyz` said: "Start it with `coppice prover run`."

**Cause.** The market had one text for a machine with no slots and for one with no proof systems. The probe repeated it, though the daemon knew the reason.

**Fix.** The market's text for no proof systems points to the backend. The probe asks the backends first, and gives their faults if none is fit.
To put the reason in the announcement would show it in `coppice prover status` too, but would publish a machine's paths.

**Test.** `a_running_machine_with_no_fit_backend_is_not_told_to_start`
