# One text became several keys, and several meters one

**Found by** two model testers of 0.6.0, and one of 0.7.0.

**How it showed.** `import` gave the readings of `001234E0` to meter 1234, and a connector mapped the feeder `12E3` to 12000. A feeder named `11.2.3` made 1.234 into 1234, `--unit` made feeder 3 into 3000, the feeder `A` was refused as amperes, and rows with named feeders were dropped as titles.
`NULL`, a column `EAN`, `'00123` and a name with a decomposed accent each became a meter.

**Cause.** `import` asked its parser of quantities before it asked `AnyKey`, and read a mapping's value as a quantity first. Any text that parsed could become a new name.

**Fix.**
- `SignalInfo::holds_keys` says that a source's values are keys. Such a cell, like a meter's, goes only through `AnyKey`, and no guess sees it.
- The node refuses a *new* name that stands for no key, or is not in its plain spelling (`names/spelling.rs`). Every way in saves its names there. It also looks whether an earlier release saved the name with decomposed accents or no-break spaces.
- `import` reads a doubtful cell in its plain spelling, and then asks whether the cluster has saved it as it stands. If so, it reads the file again. So the names of 0.6.0 keep their keys, and an export imports as what it was.
- A column is a meter if a flag says so, or if its name is a number or a saved name.

**Dropped.** To normalise in `AnyKey` would move the keys of saved names. To normalise in the node would not reach the Rust client, which hashes a name before it asks. NFKC would have refused `m²`.

**Cost.** A wide file with new names needs `--hash-keys=names`, and a key like `1.234` needs `--decimal`. A new name with a space or an accent costs one more read.

**Left.** A saved name with only some of its spaces no-break is not found from its plain spelling. Letters of other scripts that look alike stay different names.

**Tests.** `runtime::key_spellings`, the tests in `names/spelling.rs`, and the odd names of format 6 in `released_clusters`.
