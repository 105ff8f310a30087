# Errors that still stand in place of results

An error is right only where a result needs something that is gone. These are the open cases. None of the options was built: each is judged by reading the code. `edited::unknowns` and `keys::late` have their tests.

## What no later computation can tell

In each case, two histories leave the same state and have different right results.

| Case | What the state lacks |
|---|---|
| Expired amounts get a first price of floats, or have a reader that needs each | The single amounts. Rounded products and peaks do not follow from a sum. Keeping them all would undo `retain_days` for any meter that never gets a price |
| They began to wait under version 4 | Even their sum |
| A mapping moves amounts that a key had from a removed signal | That key's share of its group's sums |
| A division gets an amount for a time of a removed input | The numerator at each later bound, which decides the period that gets the unit of rounding |
| A late price for a time of 0.3.0 or earlier | What [those releases did not record](../CHANGELOG.md#what-earlier-releases-did-not-record) |

## What has been built since

A keyed bill now [keeps a bounded number of the amounts before its first price](bugs/expired-amounts-missed-their-first-price.md). The rows on first prices hold only beyond that.

## What more state could mend

| Case | Option | What stands in its way |
|---|---|---|
| A first price is corrected after its amounts have expired | Keep the waiting sums once they are charged | Late amounts for those times are then priced by columns, and would have to reach the sums too. A sum that missed one would give a wrong bill |
| A new meter is mapped from a time of a removed signal | The group notes each key's first amount | It gets sums, which lie at the first amount that was told, and not at the earliest. A first time that is too late would turn the error into a wrong group. It also adds a lookup to every reading |
| The same | Note only the keys that had no group | A second change of the mapping then takes the first group to hold lost amounts, so correcting a mistake would bring the error |
| An old plan of a group is set aside though the group had no amounts | Ask the group | A source judges a reading before the wave runs, and the group may be in another cell. Taking the plan unjudged would make bills unknown where there were amounts |
