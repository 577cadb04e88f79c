# A newcomer's test of release 0.4

A model that had not seen the project played an operator, a farm and a foundation, from the manual and `--help`. It used debug builds of `9f0a988a` and, for the price, `b4dcdc90`, with three coordinators on one machine.
Each trial ran once. It read the service's source after its first trials of that, and the price's before any.

## The manual

It first explained a span's pay and a restore from the manual alone, and then compared that with the code. Both were right, but only by guesses: what a span earns if a rival wins its top or it has a premium, and whose keys a rollback needs.
It then copied the runbook's four turns of `coordinator rollback`, which are too few if each member has its own backup. The nodes waited, said why, and lost nothing more. Those passages are rewritten.

## What it found

These are as found, before any fix.

| where | finding |
|---|---|
| The price, and floors | The only prover had a floor of 1,300, and restarted across a posting. The price fell to 1,000, and the batch that came then was never offered, which is [a stated limit](price.md). But the next batch was quoted as final in 1.5 s, and was proved and paid behind it. `prover status` said that no batch used its proof system |
| `rollup serve` | A body with `Content-Encoding: gzip` was split into lines as it was, and accepted and paid |
| | It refused a plan with a byte order mark, which `batch submit` takes, and a `Content-Type` with a parameter |
| | `profile_changed` told its caller to use a Rust function |
| `batch_conflict` | After the same transactions with another label, it advised the next number, which would have them proved twice |

A wrong guess: the files of refused requests seemed to stay for good. The code prunes them with the rest. The trial of that was stopped short of the limit.

## What held

| trial | result |
|---|---|
| `rollup.py`, 150 batches, 10 kills of the service or of one or two coordinators | each was paid once |
| Repeats across an abandon, a rewind, new terms, a new price and a revoked hot key | the first answer, or `abandoned` |
| A stream and 60 batches through a change of members | no gap and no error |
| CRLF, a byte order mark, CR, UTF-16, 240 MB, bad parameters, `Origin`, a foreign `Host` | the same batch, or refused. A body of 190 MB in lines of one byte took the service to 800 MB |
| Labels with markup and formulas | text in the explorer, the JSON and `batch list`. The CSV has no labels |
| A lost disk, a restore, and a rollback from three backups | the service and the monitor refused the lost history until `accept-rollback` and a restart |
| `stake refill`: four at once, and two followers with kills and a slash of 201,000 | staked once, exactly. A follower replaces what is unbonded, as its help warns |
| Eight new machines of a proven farm | each won 27 jobs or more within 10 s of work |
| One busy slot, at `speedup` 15 | the price went from 1,000 to 1,666 and no further, and fell again. Fees and costs followed each batch's own price, and the audit passed |

It did not try a refill beside a cash-out, workers, or a real backend.

## A review of changed checks

This was by reading alone.

| change | verdict |
|---|---|
| The simulation's stakes (`4fec18bb`) and ledgers (`dbae1539`) | They stand. A lack still needs a blob that no sound node in reach has, and a refusal with no trouble still fails |
| `P42`, `new_price`, `P121` and the doctored record of `P25` (`e62a3cd2`, `eb982420`) | They stand. `P121` misses a wrong refusal if a win follows before the clock is next read |
| `P44` (`e62a3cd2`, `5fc200f3`) | Right by the limits of promises 100 and 110, but **weaker**. It does not ask whether the excused job's inputs were on a worker |
| Fees at a moving price (`11630e13`) | **Weaker.** Any price in the band passes, so the outside check would not see an idle fleet charge the ceiling |
