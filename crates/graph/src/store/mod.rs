//! Keeps each reading once, in columns, in buckets of time.
