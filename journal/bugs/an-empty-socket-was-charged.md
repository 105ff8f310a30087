# An empty socket was charged

**Found by** a model tester.

**How it showed.** A second −1 came 80 days after a removal, and 89 days were charged for 9. A first reading of −1 began the charges too. An invoice without its own `no_meter` never saw a removal.

**Cause.** The time of service came from the first and the newest reading, whatever they were. The invoice did not know its register's code.

**Fix.** Service runs from the first real reading to the first of the closing removals. The code of each `register` or `energy` behind the invoice counts, in the times in which that reads the meter. The upgrade looks at each meter again.

**Cost.** Each search starts from what the book knew and from the wave's earliest change, so years of −1 are read only in an edit.

**Tests.** `an_empty_socket_is_charged_nothing_however_often_it_reports`, `the_code_of_its_register_retires_a_meter`.
