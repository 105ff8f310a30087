# A sink with keys could not resume across an edit

**Found by** a model tester, in 0.4.0.

**How it showed.** A sink with `keys` selected a sum of all keys, which an edit removed. Resuming across that edit got 400, and so did a past read.

**Cause.** The replay compared all that the old graph had needed with a checkpoint of which it had read only the cells that the new one needs.

**Fix.** It compares only the cells that it has read.

**Test.** `tests/finds/changes/sink_with_keys_cannot_resume_across_an_edit.py`.
