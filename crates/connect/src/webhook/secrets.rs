//! Keeps the URL's path and the token out of what is quoted from an answer.

use percent_encoding::percent_decode_str;

/// A shorter piece of a word tells nothing.
const TELLING_BYTES_MIN: usize = 5;

/// Goes word by word, since a page may escape the marks between them in any way, or quote only a part.
pub fn masked(page: &str, secrets: &str) -> String {
    let secrets = format!("{secrets} {}", percent_decode_str(secrets).decode_utf8_lossy()).to_lowercase();
    let is_within = |part: &str, whole: &str| part == whole || part.len() >= TELLING_BYTES_MIN && whole.contains(part);
    let is_secret = |word: &str| {
        let word = word.to_lowercase();
        !word.is_empty() && secrets.split(is_mark).any(|secret| is_within(&word, secret) || is_within(secret, &word))
    };
    let pieces = page.split_inclusive(is_mark).flat_map(|piece| {
        let (word, mark) = piece.split_at(piece.trim_end_matches(is_mark).len());
        [if is_secret(word) { "***" } else { word }, mark]
    });
    pieces.collect()
}

fn is_mark(letter: char) -> bool {
    !letter.is_alphanumeric()
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_spelling_or_part_of_a_secret_is_quoted() {
        let secrets = "/hooks/T01/s%C3%A9same42 sig=Zq9xW tok-c03d51ab";
        for (page, quote) in [
            ("Cannot POST /hooks/T01/sésame42?sig=Zq9xW", "Cannot POST /***/***/***?***=***"),
            (r#"{"path":"\/hooks\/t01"}"#, r#"{"path":"\/***\/***"}"#),
            ("next=%2Fhooks&#x3D;Zq9xW", "next=%***&#x3D;***"),
            ("unknown token tok-c03d5…", "unknown token ***-***…"),
        ] {
            assert_eq!(super::masked(page, secrets), quote);
        }
    }
}
