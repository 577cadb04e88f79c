# Clocks that were behind could move the time on, at its very end

**How it showed.** The market's fuzzer said "a minority moved the time" for about one random input in 750. Each had a clock within half
a second of the last time that 64 bits can hold. No real clock gets there.

**Cause.** A clock that is behind consents to any time, which is written as the last time there is. Near that time the consent was
taken for a reading.

**Fix.** The time advances only to what a clock that is not behind has read (`clock/wall.rs`).

**Cost.** None.

**Test.** `clocks_that_are_behind_do_not_advance_the_time_even_at_its_very_end`
