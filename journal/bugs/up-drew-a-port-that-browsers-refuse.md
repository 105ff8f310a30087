# `up` drew a port that browsers refuse

**Found by** the tests of the page, in one run of CI.

**How it showed.** Chromium answered `ERR_UNSAFE_PORT` for a node on port 10080.

**Cause.** Local nodes drew their ports from 10,000 up. Browsers block a list of ports, of which 10080 is the highest. One node in 11,000 got it, and its page could not be opened.

**Fix.** Ports are drawn from 10,082 up.

**Test.** None of its own.
