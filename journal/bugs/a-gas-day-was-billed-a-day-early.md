# A gas day was billed a day early

**Found by** a model tester.

**How it showed.** A row with only its gas day's date counted for the day before.

**Cause.** A date is midnight, and the periods began at 06:00.

**Fix.** For a source of such periods, `import` refuses a date alone, which may mean either, and asks for its time.

**Tests.** `import::a_date_alone_needs_the_start_of_its_day_where_periods_have_another`.
