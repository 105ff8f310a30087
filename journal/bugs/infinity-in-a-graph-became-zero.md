# `inf` in a TOML graph became 0, and raised an alarm

**Found by** a model tester of input.

**How it showed.** A limit with `initial = inf` started at 0.

**Cause.** A JSON value cannot hold NaN or an infinity, and takes null in its place. Null stands for a default, and in a retune it removes the param.

**Fix.** A TOML graph or edit is searched for such numbers before it is read, and refused with the line. `GraphBuilder` had the same fault in
params, and refuses them too. JSON's parser and the Python client refused them already.

**Cost.** None.

**Tests.** `nan_and_infinity_are_refused_in_every_format_and_place` and `tests/finds/input/toml_infinity_becomes_zero.py`.
