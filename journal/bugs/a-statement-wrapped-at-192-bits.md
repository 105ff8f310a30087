# A statement wrapped at 192 bits

**Found by** a model tester.

**How it showed.** Four weights of 2^48 gave a statement of 5, and no overflow.

**Cause.** Exact sums counted modulo 2^192, and products of round numbers are multiples of that.

**Fix.** What is carried out comes back as a multiple of an odd constant of 168 bits. Huge terms still cancel exactly, which a sum that saturates would not do. A false result now needs weights that were computed from that constant.

**Cost.** One more test in each addition.

**Tests.** `no_power_of_two_wraps_an_amount_to_one_that_fits`.
