# An upgraded meter goes on from a stale reading

**Found by** a model tester of recent fixes. It is a regression of [an earlier fix](an-undated-neighbour-blanked-moved-meters.md), and is open.

**How it shows.** A meter sent 0.2.0 a dated 1,200 and undated updates up to 2,900. After the upgrade and a move in two edits, its 3,000 was billed as 1,800. A `fresh_sum` showed 1,200.

**Cause.** A source holds back only the keys in `Memory::followed`, which has nothing of the waves of rule set 2.

**No fix was tried.** The earlier fix was kept, since the bugs that it mended take plainer use.

**Test.** `tests/finds/changes/upgraded_meter_goes_on_from_a_stale_reading.py`.
