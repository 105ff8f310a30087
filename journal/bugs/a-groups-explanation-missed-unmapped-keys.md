# A group's explanation missed unmapped keys

- **Found by** the simulator, in seed 530000512. It takes no fault.
- **It showed** as the explanation of a group's change that listed no update.
- **Cause.** A key without a reading of the mapping is in the group that the mapping's `initial` names. Explanations knew that only for dated updates.
- **Fix.** They now go by `initial` for every key without a value, and so does the simulator's check of them.
- **Test:** the regression `unmapped-key-moves-its-group`.
