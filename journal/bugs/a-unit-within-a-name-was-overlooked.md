# A unit within a name was overlooked

**Found by** a model tester.

**How it showed.** With `--unit Wh`, 2 under "Energy (kWh) import" was saved as 2.

**Cause.** Only a name's last word could be a unit.

**Fix.** With `--unit`, a column whose name has another unit is refused. It is not converted, since "EUR/kWh" looks the same.

**Tests.** `import/unit_in_a_header_is_overlooked`, and `ambiguity_tests`.
