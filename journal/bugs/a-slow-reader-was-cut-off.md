# A slow but steady reader was cut off

**Found by** a model tester, in 0.4.0.

**How it showed.** Reads of 400,000 invoices at 0.4 Mbit/s broke off.

**Cause.** A scan ended a minute after its last round of pages, and a round and the sockets held megabytes.

**Fix.** An answer goes out in pieces of 64 kB, and the minute runs from the last piece that was taken. Until then the server keeps the scan. A socket holds 512 kB unsent at most.

**Test.** `a_slow_reader_gets_all_and_one_that_stops_holds_nothing`.
