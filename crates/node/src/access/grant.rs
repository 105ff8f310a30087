//! What a token lets its holder do.

use super::TOKENS_FILE;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use wavefront_graph::pattern_matches;

const HOLDER_BYTES_MAX: usize = 64;

/// The grant behind a request. Handlers find it among the request's extensions.
pub type Caller = Arc<Grant>;

/// What a route asks of its caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// No token. Such a route has no [`Caller`], and must show nothing of the graph or its values.
    Public,
    AnyToken,
    /// Write access to some sources. The handler must ask [`Grant::check_write`] for each.
    WriteSome,
    /// Read access to some signals. The handler must ask [`Grant::check_read`] for each name or pattern.
    ReadSome,
    ReadAll,
    Admin,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum Denial {
    #[error("{0}")]
    Unauthenticated(&'static str),
    #[error("{0}")]
    Forbidden(String),
}

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokensFile {
    /// Oldest first.
    pub tokens: Vec<Grant>,
}

impl TokensFile {
    pub fn parse(text: &[u8]) -> Result<Self, String> {
        let file: Self =
            serde_json::from_slice(text).map_err(|cause| format!("{TOKENS_FILE} is malformed: {cause}"))?;
        for grant in &file.tokens {
            grant.validate().map_err(|cause| format!("{TOKENS_FILE}, holder {:?}: {cause}", grant.holder))?;
        }
        Ok(file)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    /// Tokens of one holder share their writers and named sinks.
    pub holder: String,
    /// Of the token, which nodes do not keep.
    pub sha256: String,
    #[serde(default)]
    pub admin: bool,
    /// Patterns.
    #[serde(default)]
    pub write: Vec<String>,
    #[serde(default)]
    pub read: Vec<String>,
}

impl Grant {
    pub fn hash(token: &[u8]) -> String {
        hex::encode(aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, token))
    }

    pub fn validate(&self) -> Result<(), String> {
        let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_.".contains(letter);
        let is_bad_pattern = |pattern: &&String| pattern.is_empty() || pattern.contains(',');
        if !(1..=HOLDER_BYTES_MAX).contains(&self.holder.len()) || !self.holder.chars().all(is_plain) {
            Err(format!("a holder's name is 1 to {HOLDER_BYTES_MAX} letters, digits, `-`, `_` and `.`"))
        } else if self.sha256.len() != 64 || !self.sha256.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'))
        {
            Err("`sha256` must be the token's hash, as 64 lower-case hexadecimal digits".into())
        } else if let Some(pattern) = self.write.iter().chain(&self.read).find(is_bad_pattern) {
            Err(format!("{pattern:?} is not one pattern"))
        } else {
            Ok(())
        }
    }

    pub fn check_role(&self, role: Role) -> Result<(), Denial> {
        let (is_met, needed) = match role {
            Role::Public | Role::AnyToken => return Ok(()),
            Role::WriteSome => (!self.write.is_empty(), "the write role"),
            Role::ReadSome => (!self.read.is_empty(), "the read role"),
            Role::ReadAll => (self.may_read("*"), "the read role for all signals"),
            Role::Admin => (false, "the admin role"),
        };
        self.require(is_met || self.admin, || format!("lacks {needed}, which this request needs"))
    }

    pub fn may_write(&self, source: &str) -> bool {
        self.admin || covers(&self.write, source)
    }

    /// Takes a name or a pattern.
    pub fn may_read(&self, signals: &str) -> bool {
        self.admin || covers(&self.read, signals)
    }

    pub fn check_write(&self, source: &str) -> Result<(), Denial> {
        self.require(self.may_write(source), || format!("may write only {:?}, and not {source:?}", self.write))
    }

    pub fn check_read<'a>(&self, patterns: impl IntoIterator<Item = &'a str>) -> Result<(), Denial> {
        patterns.into_iter().try_for_each(|asked| {
            self.require(self.may_read(asked), || format!("may read only within {:?}, and not {asked:?}", self.read))
        })
    }

    /// The name under which the cluster knows one of this holder's writers or sinks. An admin's names stand as given,
    /// so an admin can reach anyone's. An empty name stays empty, to be refused later.
    pub fn own_name(&self, name: String) -> String {
        if self.admin || name.is_empty() { name } else { format!("{}:{name}", self.holder) }
    }

    /// Whether the cluster's name of a writer or a sink is one of this holder's.
    pub fn owns(&self, name: &str) -> bool {
        name.split_once(':').is_some_and(|(holder, _)| holder == self.holder)
    }

    /// As [`own_name`](Self::own_name), but all who may write a source share its marks.
    pub fn writer_name(&self, name: String) -> String {
        let source = name.strip_prefix(crate::SHARED_MARK).and_then(|rest| Some(rest.split_once('/')?.1));
        if source.is_some_and(|source| self.may_write(source)) { name } else { self.own_name(name) }
    }

    /// Whose share of the limits it uses. An admin may use them whole.
    pub fn sharer(&self) -> Option<&str> {
        (!self.admin).then_some(&self.holder)
    }

    fn require(&self, is_met: bool, lack: impl FnOnce() -> String) -> Result<(), Denial> {
        if is_met { Ok(()) } else { Err(Denial::Forbidden(format!("the token of {} {}", self.holder, lack()))) }
    }
}

/// A `*` in `asked` can only be matched by a granted `*`, so all that `asked` matches is granted, in any graph.
fn covers(granted: &[String], asked: &str) -> bool {
    granted.iter().any(|pattern| pattern_matches(pattern, asked))
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 5000, ..ProptestConfig::default() })]

        #[test]
        fn a_pattern_that_is_let_through_matches_only_granted_names(
            granted in "[ab*]{1,4}",
            asked in "[ab*]{1,5}",
            fillings in prop::collection::vec("[ab]{0,2}", 5),
        ) {
            let mut fillings = fillings.into_iter();
            let fill = |letter: char| if letter == '*' { fillings.next().unwrap() } else { letter.into() };
            let name: String = asked.chars().map(fill).collect();
            let grant = Grant { read: vec![granted.clone()], ..Grant::default() };
            prop_assert!(grant.may_read(&granted));
            prop_assert!(!grant.may_read(&asked) || grant.may_read(&name));
        }
    }

    #[test]
    fn mistakes_in_the_file_are_named() {
        let hash = Grant::hash(b"secret");
        let parse = |entry: String| TokensFile::parse(format!(r#"{{"tokens": [{{{entry}}}]}}"#).as_bytes());
        assert!(parse(format!(r#""holder": "a", "sha256": "{hash}", "read": ["*"]"#)).is_ok());
        for (entry, cause) in [
            (format!(r#""holder": "a:b", "sha256": "{hash}""#), "holder's name"),
            (r#""holder": "a", "sha256": "secret""#.into(), "hash"),
            (format!(r#""holder": "a", "sha256": "{hash}", "reed": []"#), "reed"),
            (format!(r#""holder": "a", "sha256": "{hash}", "read": ["a,b"]"#), "not one pattern"),
        ] {
            assert!(parse(entry).unwrap_err().contains(cause), "{cause}");
        }
    }
}
