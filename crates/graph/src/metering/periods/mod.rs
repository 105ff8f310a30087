//! Sums of amounts by a calendar's periods.
