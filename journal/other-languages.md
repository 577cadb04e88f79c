# Writing down what only the Rust knew

**The problem.** The schema says how messages travel, but not how to make `terms`, a stand-in proof or
sense of a slash's verdicts. All three hash the postcard form of Rust structs, so reordering two fields
would have changed the protocol, and no test would have said so.

| option | |
|---|---|
| Hash the protobuf instead | it has no canonical form, and libraries differ |
| Have the coordinator send `terms` ready made | then they protect nobody from that coordinator |
| **Specify the postcard bytes, and pin them** | varints and concatenation: `encoding.py` is under 60 lines |

The documents came first, and the Python was written from them and the schema. One author wrote both,
having read the Rust, so a stranger may yet find a gap. The vectors guard both sides: one test makes
them with the Rust, and another arrives at them in Python.

## What it turned up

- **`verdicts` had no format that could be stated.** It was a whole record of the log, with up to 127
  other requests, some of them batches with their manifests. A report now keeps only its own finding.
  Attestations sign a list of subjects, so they survive the cut.
- **Two kinds of keystore did not load.** `eth-keystore` refused scrypt with `r = 1, p = 8`, the costs
  in the format's own test vector, by a bound that is an erratum in RFC 7914. It also knew only
  `crypto`, and ethers writes `Crypto`. The format is now written out over the same primitives. The
  test makes five styles with eth-account, set to each tool's costs; geth itself was not run.
- **The first submit loop held every batch back** until the next one's first line came, because
  `Itertools::chunks` looks ahead. The test feeds one batch and waits, and so it hung.
- **A stock client had no way to use `https://ADDRESS@host`.** It can fetch the certificate, recover the
  voucher's signer and then use it as its only root, in about 20 lines.

## On the dev network

The Python prover joined `coppice dev` while each of the five coordinators in turn was frozen for five
seconds. In about a minute it won 908 jobs, and none expired. Given the same lines, the Rust and the
Python operator checked their way to the same states.
