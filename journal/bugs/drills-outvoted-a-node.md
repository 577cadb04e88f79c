# A drill no longer notices one coordinator's wrong answer to a batch

**How it showed.** By reading. When the SDK began to go by a majority, so did the operators of every drill.

**Cause.** The SDK ignores the first answer, and uploads again where a batch is missing. That mends a false refusal, or an admission
that one node gives and then loses, before the drill's checker sees it.

**Fix.** A drill's operators record one coordinator's answer again (`lab/live/operator/mod.rs`). They still look before they
sign, so a full backlog meets a draft. `what_is_refused_as_a_draft_is_refused_when_it_is_signed` covers the signed refusal.

**Cost.** A drill's times leave out the SDK's calls to a majority. The seeded simulation and the outside check still make those.

**Test.** None of its own: it changes what the drills' checks are given.

**Later.** A drill has to measure what users get, so its operators [use the whole SDK again](../asking-ahead.md). The seeded simulation and the benchmarks keep one coordinator's word, and so do a drill's readers.
