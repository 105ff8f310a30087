# An invoice stayed complete after the raise

**Found by** a model tester. It lacked the rise across a total that version 4 had replaced.

**Cause.** Only the raises up to version 6 had invoices look for such rises.

**Fix.** A book notes that version 7 has kept it, and any other runs once.

**Cost.** The raise runs every key of every invoice, as an edit does.

**Test.** `an_invoice_is_not_complete_without_the_start_of_a_rise_that_is_set_aside`, from version 6.
