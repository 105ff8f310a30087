//! How much of a limit one holder of tokens may use.

/// A holder leaves at least an eighth of what the others have left it, so it cannot shut them out.
///
/// `own` and `all` include what it asks for.
pub fn is_within_share(own: usize, all: usize, limit: usize) -> bool {
    all <= limit && own <= 7 * (limit - all)
}
