# A `register` or `energy` that was retuned while the clocks were ahead kept its old params

**Found by** the author of an earlier fix, by reading the code.

**How it showed.** With the clocks 20 hours ahead, an `energy` got another `interval_ms`. After the clocks were mended, dated samples counted by the old one for 20 more hours.

**Cause.** The new params held from the date that the clocks showed in the wave of the change.

**Fix.** If the clocks fall to before that date, the params begin as long ago as wave time says, and the samples since are counted anew. If it was the fall that was wrong,
they move back when the clocks do.

**Cost.** A retuned reactor runs in each wave in which the clocks fall. Its state has two more times for each retune.

**Tests.** `a_retune_holds_from_its_wave_on_whichever_way_the_clocks_were_wrong`, and `they_agree_on_readings_of_retuned_registers`, which now also sets the clocks back. No script shows it on real processes.
