# A shrunk scenario lacked its graph

**Found by** a model tester who used the product as a newcomer.

**How it showed.** After `sim --graph FILE --shrink small.toml`, `sim --scenario small.toml` passed, on a generated graph.

**Cause.** The graph was kept beside the scenario, and only the scenario was written. `--traffic` and `--print-scenario` had the same gap.

**Fix.** A scenario that the command writes names the files of both flags.

**Test.** `newcomer/shrunk_scenario_passes`.
