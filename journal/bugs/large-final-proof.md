# A large final proof or slash report could never be fetched on a slow line

**How it showed.** One copy took 40 s. The client gave up after 60 s, every time.

**Cause.** Each answer was taken to be 1 MiB on a quick line. So it was copied to more coordinators, the copies shared
the line, and each was cut off and begun again.

**Fix.** They are downloads, as [a job's inputs are](large-leaf.md): given up for lack of progress, and never for
their length. So is each copy of a final proof on which a majority must agree.

**Cost.** None that is new. A majority's word on a final proof still takes a copy from each coordinator that is asked.

**Test.** `a_final_proof_that_is_large_for_its_line_can_be_fetched`,
`a_slash_report_that_is_large_for_its_line_can_be_fetched`
