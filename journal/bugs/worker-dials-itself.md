# A worker dials itself while a blob is lost

**Open.** It costs only lines in a log.

**How it shows.** Run the case `meetings rollback` with 14 s between its backup and its power cut. Workers drop a witness a few seconds after its leaf is proved, so the batches that were open in the backup then lack their long witnesses,
as [the runbook](../../docs/runbook.md#roll-back) allows. With 1.5 s none was lacking, and with 5 s some were in most runs. A reboot of all, with no rollback, lost none.

Until those batches end, a worker logs "no connection to a worker; dialling again" with its own address, a few times a second. So it seems to be named as a source of what it lacks. That is untraced.
