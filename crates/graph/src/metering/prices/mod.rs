//! Prices as of any time.
