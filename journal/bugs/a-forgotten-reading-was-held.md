# A reading that could never count was held, and not listed as set aside

**Found by** the test that compares the engine with the oracle while the clocks are set back.

**How it showed.** After the clocks fell, a source with `ahead_ms` took a reading that was older than its key remembers, and listed it as set aside only hours later.
Whoever checked the list after writing, as `import` does, saw nothing wrong.

**Cause.** A reading that is ahead of the clocks was held before anyone asked whether its key had forgotten that time. Only clocks that fall can make both true.

**Fix.** It is set aside at once. Rules 2 keep the old order. It costs one look-up for each reading that is held.

**Test.** `a_forgotten_reading_is_set_aside_at_once_though_the_clocks_have_fallen_behind_it`.
