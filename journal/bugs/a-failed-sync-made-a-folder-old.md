# A failed sync made an intact folder old

**Found by** a model tester.

**How it showed.** Syncs failed for a moment, the nodes restarted, and the power failed 3 s later. The cluster waited for an operator.

**Cause.** The failed bytes stayed readable, and no later sync wrote them. The next start put them into its anchor, and after the power cut they were gone.

**Fix.** Any failed append is cut off the file, as one without room was before.

**Cost.** None.

**Test.** A tester's script, with a library that fails syncs as Linux does.
