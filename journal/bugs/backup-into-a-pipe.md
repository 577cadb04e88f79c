# A backup into a pipe succeeded, and stored nothing

**Found by** an independent model, testing operators' incidents on 0.4.0.

**How it showed.** `coordinator backup - | gzip` ended with 0 and stored 321 bytes of text. The backup went to a file named `-`. And `verify-backup` called a sound backup in a pipe "cut short".

**Cause.** `-` was taken for a name, and a pipe's length of 0 was believed.

**Fix.** `backup`, `verify-backup`, `restore` and `rollback` refuse `-`, pipes and devices, and say why. Streaming was not built: a job that lacks `pipefail` would keep half a backup without a word.

**Cost.** None. **Test.** `a_pipe_is_refused_by_name_and_no_file_takes_its_place`.
