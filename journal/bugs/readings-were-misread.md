# A pair counted twice, long fractions were rounded, and some names were refused as keys

**Found by** model testers of the connectors.

**How it showed.** `[time, 812]` counted 1,624. 0.99999999999999999 became the int 1. With `hash_keys`, `0004e301` and `00:11:22:33:44:55` were set
aside.

**Cause.** Each element of a list looked for its fields in the whole list. A number was judged after it had become a float. A name had to hold a
letter and not look like a float.

**Fix.** A list that has the value itself is one reading, and an element no longer looks in its list. A fraction that a float would make whole is
found in the message's text, and refused for ints and bools. Any text is a name, unless it is blank or a number with a sign, a point or spaces.

**Cost.** One more pass over each message.

**Tests.** `crates/connect/src/route/tests.rs`, and in `tests/finds/connectors/`: `kafka_pair_in_a_list_counts_twice`, `long_numbers_are_rounded` and
`hash_keys_refuses_some_names`.
