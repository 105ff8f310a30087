# An alarm tripped 1 s after its input passed a new limit, with a delay of 4 s

**Found by** a model tester of changes.

**Cause.** A `threshold` kept a running delay through a retune or a rewire, though that time was spent above another limit, or by another input.

**Fix.** Under rule set 3 the delay starts again. The state does not hold the old params, so it does for any retune.

**Cost.** An edit of an alarm whose delay is running postpones it by up to that delay.

**Test.** `an_alarms_delay_starts_again_with_another_input_or_limit`.
