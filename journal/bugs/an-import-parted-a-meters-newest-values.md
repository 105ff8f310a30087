# An import parted a meter's newest values

**Found by** a model tester.

**How it showed.** With two columns of 60,000 meters, 20,000 alarms tripped.

**Cause.** The newest readings went source by source, in batches of 100,000.

**Fix.** They go key by key, and a batch ends between two keys.

**Tests.** `import::a_meters_newest_values_for_two_sources_go_in_one_wave`.
