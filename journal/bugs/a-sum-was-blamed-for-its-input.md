# A sum was quarantined for its input's fault

**Found by** the simulator, in seed 310775272.

**How it showed.** A user's reactor was quarantined from wave 350, and its reader from wave 354.

**Cause.** A runner compared a later wave with the copy that had erred, where only the reader differed. The leader judged that report after the first quarantine had made it void.

**Fix.** A report on waves that a quarantine rewinds counts only once the runner has started again. A disagreement is blamed on the reactor that differed first.

**Cost.** None.

**Tests.** `scenarios/regressions/reader-is-blamed-with-its-input.toml` and `reader-is-blamed-after-its-input.toml`.
