# After one power cut to all, no node had the ledger or the final proofs

**How it showed.** Five nodes under load lost power. On each, one unsynced sector of the history's journal did not
land. Every node set its whole history aside, and none had anybody left to fetch it from.

**Cause.** fjall refuses a journal with a hole inside a value, and we took that for damage. All nodes write the same
rows, so one power cut can tear them all.

**Fix.** Before fjall opens, `machine/disk/journals.rs` cuts the journals from the first write that is incomplete or
fails its checksum. Each write carries the coverage, so any prefix is a true history, and the log supplies the rest.
It holds fjall's lock meanwhile. It does not look for sectors of zeros, since a forger chooses the bytes of a value.

**Cost.** One more read of the journals, 130 MB at most, at the history's first use. We depend on the format of
fjall's journal, so its version is exact.

**Test.** `a_thousand_power_cuts_cost_the_history_no_synced_write`. `a_sound_journal_is_never_cut` fails if fjall's
format changes.
