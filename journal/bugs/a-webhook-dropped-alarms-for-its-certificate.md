# A webhook dropped alarms for its certificate

**Found by** a model tester.

**How it showed.** nginx answers an expired client certificate with 400. Every alarm was set aside, though a renewed certificate was on disk.

**Cause.** A 400 was always taken to blame the message, and so was no reason to read the files again.

**Fix.** A refusal is not final if the files have changed, or if the page speaks of the certificate or of plain HTTP. Probing with another request was rejected: a receiver that answers all bad requests alike would then stop all alarms.

**Tests.** `webhooks::only_a_refusal_of_the_message_itself_drops_it_and_each_drop_is_counted`.
