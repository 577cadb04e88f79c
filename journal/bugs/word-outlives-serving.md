# An operator's word outlived serving, and covered a later restore

**Found by** an independent model, on real processes, before the release.

**How it showed.** `coordinator resume` was run on nodes that already served, or on a network that still ran 0.3.0. Three payments followed, and then every data directory was restored.
The nodes served at once, without the payments, although their seals and their watermarks showed old disks.

**Cause.** A node sealed again only when its anchor changed, and 0.3.0 leaves the word in place. The word was also believed before anything else was looked at.

**Fix.** A serving node uses up any word that it finds. A word holds only for the log that was there when it was given, or for a disk that has never served.

A node that the previous release has just handed over is not asked about copies. It had its assurance before it executed that release, and its seal may name a log from before a wipe.

**Left.** Under 0.3.0, a word lasts its hour, and still covers a rollback of the data's volume alone, which changes no inode.

**Tests.** `a_word_that_is_given_to_a_serving_node_is_used_up_too`, `a_word_is_not_for_files_that_were_restored_after_it`.
