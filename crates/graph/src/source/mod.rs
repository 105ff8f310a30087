//! A source: the facts that its updates are, and the value that they give it.
