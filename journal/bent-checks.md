# Checks that had been eased

| check | what had happened | now |
|---|---|---|
| The pause before "it keeps its connections" (`round_trips.rs`) | 133 s, beyond a node's idle limit, had become 66 s | 133 s, and it passes |
| `drills/brief-stalls.toml` | 8% stalls had become 3%, with a quarter of the vanishing | The first load again. Its `[expect]` holds in `sim` |
| `long_calls_are_not_all_copied_when_all_are_slow` | 22 attempts had become 23 | Left. It is an equality, and a second reader, an independent model, found 22 to be a miscount |
| `drills/restarts.toml` | It missed its `[expect]` in `sim`, and got a comment | `sim` took each kill for a reboot. A killed process now keeps its watermark there, as in a drill |

## A check that was wrong

Seed 40000015 broke `answers_are_confirmed`. Two nodes applied a win, confirmed it, and were stopped by failing disks within one tick. The check looked only at nodes that ran between ticks. It now also counts the ledger with which a node has failed.

## A test that once failed in CI

`a_twin_from_another_process_comes_first` passed 201 runs of 201, three at a time on six cores, beside a full run of CI.
