# The alert for late batches was silent after a long outage

**How it showed.** In `promtool test rules`, `CoppiceBatchLate` fired after an outage of 2 minutes, and not after one of 11.

**Cause.** `increase` needs a lower sample within its 5 minutes. Batches are marked late seconds after a restart, which can be before the first scrape.

| option | |
|---|---|
| A longer range | Some outage is longer still, and the alert lasts as long as the range |
| Fire when a series appears above zero | After a gap in the scrapes it also fires for an old late batch. It is kept only for nodes of release 0.1 |
| A gauge of the open late batches | A late batch can be final before the next scrape |
| **A gauge of the time of the last late batch** | It needs no earlier sample, and a replay of the log can set it safely |

**Test.** The last three cases in `deploy/prometheus/alerts-test.yml`, and `after_an_outage_every_node_tells_prometheus_when_a_batch_was_marked_late`.
