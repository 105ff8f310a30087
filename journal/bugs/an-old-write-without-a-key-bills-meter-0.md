# A write of 0.3.0 without a key is billed to meter 0 (open)

**Found by** a model tester.

**How it showed.** `wavefront write dial 5000` of 0.3.0 counted for meter 0 of a keyed source.

**Cause.** Up to 0.3.0, no key and key 0 were the same, and both leave the column of keys empty.

**Fix.** None is possible while clients of 0.4.0 work. We captured that command and `write dial 5000 --key 0` of 0.4.0. All five frames of headers and data were equal, byte for byte, so a node that refuses one refuses meter 0 to the other.

**Cost.** None.

**Tests.** `operator/old_write_without_a_key_bills_meter_0` is expected to fail.
