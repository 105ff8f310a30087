# What a million cases showed

The property test had passed 16,000 cases, and failed 9 of 240,000. The first million failed about five seeds in 10,000, of some twenty kinds.
Most need two rare things at once, such as a tiny `remember` and an edit. These are the kinds about expiry and types.

| seed | wrong side | cause |
|---|---|---|
| 1082376 | engine | A `tariff` went from ints to floats. A later, back-dated edit of its `zone` alone then replaced the whole earlier form, price and all, since forms were merged only if their types were equal. They are now merged by the kind's name, as floats if either is |
| 1115755 | engine | An `energy` of undated samples gives spans with dates. When samples were forgotten while the bill waited for its first price, they were reported lost only as undated amounts, which wait in the bill itself. So the bill left them out and showed no error. A held track now reports them as dated too |
| 1075009 | engine | A total that gets its first divisor keeps its past by quarter hour. Those lumps crossed the dates at which earlier edits had cut its readers, so a former reader got up to 15 minutes too much |
| 1059942 | engine | A withdrawal made an expired reading a meter's last. What that had added cannot be worked out again, and `fresh_sum` took 0. It is now an error that says so |
| 127811 | oracle | A reading in place of a withdrawal took the withdrawal's arrival |
| 152255, 1121623 | oracle | "Unknown" is right when an edit brings the first price of forgotten amounts, and when an event is older than all that are kept |
| 1002584 | oracle | An int bill that once had a price of floats overflows like any int |
| 1069930 | test | An edit that adds a price by waves cannot be back-dated |
| 2055247 | oracle | A price that was an int then overflowed then, though it is a float now |

The simulator found two more.

- **61001141.** A plain `bill` has a short path for a price that goes by the waves, and learnt that it may take it on the long one. A restored bill had not learnt it yet,
  and the long path called it unknown for forgotten amounts of 0. It now asks before it chooses, so a restore changes nothing.
- **61001469.** A reading counts from a minute before its time. An edit that removed its source and added a reader of its `register` took all removed amounts to lie before the edit,
  and the reader lacked that rise. The leader now records how far the removed readings reach, and refuses an edit that needs them.
