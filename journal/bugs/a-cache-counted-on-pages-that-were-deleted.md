# A cache counted on pages that were deleted

- **Found by** `checks/run-keyed --seed 1`.
- **It showed** as a sum of bills that was up to 15 s late while disks were wiped. Deleting the folders `pages` was enough, with no node lost: 6.2 s, against 0.3 s without that.
- **Cause:** the cache's index forgot only the one page that a job had missed. So nothing warmed the others, and when they came with a stripe they were thrown away as known.
  A repricing then rebuilt a whole stripe for each of thousands of pages.
- **Fix:** a missing file makes the cache list its folder again. Each survey also looks for the file that was used longest ago, so an idle cache is warmed before a wave needs it.
- **Cost:** one `stat` for each survey, and one listing for each deletion.
- **Test:** `pages::files::tests::one_miss_or_one_survey_finds_all_pages_that_were_deleted`, and the check.
