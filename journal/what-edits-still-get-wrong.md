# What edits still get wrong

None of the options below was built. Each was judged by reading the code.

| Bug | Option | Why not |
|---|---|---|
| A mending edit takes out a meter that 0.3.0 removed | Keep a period whose readings add up to less than its amount | That is also what the errors look like that it is to mend, such as a rise booked at its end. 0.3.0 kept no trace of a removed signal. |
| | Refuse a date before the last edit of 0.3.0 | No cluster that was ever edited could mend its older invoices. |

## A fix of the mending edit that was undone

`2ad89432` was built, and kept removed meters and the undated amounts of 0.2.0. It also made a bill unknown if a late price might miss a meter, and stopped a division from summing after the upgrade.
But `operator/invoices_of_0_3_0_are_mended --edited` then failed: if 0.3.0 had made any edit, the mending edit left a bill of a dial at a tariff as it was, and said nothing.
That is the commoner case, so the whole commit was undone. The cause was not traced. The suspect is `Opening::keep_surplus`, whose test for billed rises may miss a tariff's pieces.
Its two other fixes do not depend on that part.
