# Twins saved an emptied map unlike

**Found by** the simulator, in seed 251. It was never released.

**How it showed.** A runner that had started from a checkpoint saved other bytes than its twin at the next. Their values were the same.

**Cause.** Some states leave a map out while it is empty. The twin that ran on kept that map's ranked layers, and later wrote a row for the removed key. The other began without layers. Version 6 never met this, since it writes all rows once half have changed.

**Fix.** A map starts its layers afresh once as many keys have changed as it had. That always holds after it was empty, and both twins know it. Such a save sorts its keys again, and its roll is the same chunk unless keys have come or gone.

**Test.** `key_map::tests::so_does_one_that_starts_where_the_map_was_empty_and_not_saved`, and seed 251 in `.ci/determinism`.
