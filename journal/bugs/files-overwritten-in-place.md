# A failed write destroyed a good proof or configuration file

**How it showed.** With no room to write, `coppice batch proof` left an empty file where a good proof had been.

**Cause.** The command line cut a file to nothing and then wrote it, and synced neither files nor new folders.

**Fix.** `coppice_protocol::durable` writes a draft beside the name, syncs it, renames it and syncs the folder.
Keystores and every file of the command line go through it. A final proof is written only once a majority has given the
same bytes, so one lying coordinator cannot replace a good one.

**Cost.** Two syncs for each file.

**Test.** `a_proof_s_file_is_replaced_whole_or_not_at_all`. No test cuts the power, so the syncs are checked only by reading.
