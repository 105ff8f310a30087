# What edits still get wrong

None of the options below was built. Each was judged by reading the code.

| Bug | Option | Why not |
|---|---|---|
| A mending edit takes out a meter that 0.3.0 removed | Keep a period whose readings add up to less than its amount | That is also what the errors look like that it is to mend, such as a rise booked at its end. 0.3.0 kept no trace of a removed signal. |
| | Refuse a date before the last edit of 0.3.0 | No cluster that was ever edited could mend its older invoices. |
