# A revert took a former input's weight

**Found by** a model tester.

**How it showed.** In a `linear` of totals, a back-dated `replace` by a former input was reverted, and left 44,032 for 44,022.

**Cause.** The input that comes back takes the weights that its successor has got since. Where the successor had been an input before, it took that older weight.

**Fix.** The change's record also has the seats of the input that went, and the successor's own times are left out.

**Tests.** `edited::by_name::a_revert_takes_back_a_replacement_by_a_former_input`.
