# A hashed meter got a second key

**Found by** a model tester, in a fix that was not yet released.

**How it showed.** An id with a no-break space was imported with `--hash-keys`, and its key space then got names. One meter became two, with 30 and 40 for 40. For a hashed meter `NA`, the advice of a refusal billed meter 1.

**Cause.** Without names a text is hashed as it stands, and with names in its plain spelling. The advice had a fixed number for its example.

**Fix.** Such a text is refused with both keys, since only the user knows which it has had. The advice for `NA` has its hash. Without `--hash-keys`, the meter still gets a second key.

**Tests.** None in the project. The tester's two scripts showed it.
