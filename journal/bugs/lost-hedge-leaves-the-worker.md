# One outrun call took a prover from its worker

**How we knew.** In the rehearsal of [`gigagas.toml`](../gigagas.md), each coordinator's machine moved 20 to 160 MB/s. About a quarter of all proof bytes crossed coordinators, which should carry none.

**The cause.** A slow call is sent to a second coordinator too. If the second answered first, the client moved all its calls there, for up to 30 s.
The prover had no worker at that coordinator, so its uploads and downloads took the coordinator's port. On one machine no call was slow enough to show this.

**The fix.** A prover that has a worker stays with it when one call is outrun. The tests are in `client/src/transport/tests/calls.rs`.
