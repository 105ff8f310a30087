# An export imported as something else

**Found by** model testers. Exported estimates came back as actual readings, and all meters of a plain source as meter 0. A file whose estimate had become a substitute counted as imported.

**Cause.** A source's rows had no quality and no key. Estimates and substitutes had one hash.

**Fix.** The row of an estimate has its quality and end. A file gets those columns, and `key`, if any row needs them. A substitute has its own hash.

**Cost.** The header depends on all rows, so those before the first estimate wait in a temporary file. A file with substitutes that 0.6.0 imported is sent again, which changes no value.

**Test.** `an_export_imports_as_what_it_was`, `the_export_of_a_plain_source_has_its_keys_and_a_substitute_is_another_row_than_its_estimate`.
