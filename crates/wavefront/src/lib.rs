//! A distributed runtime for glitch-free reactive programs.
