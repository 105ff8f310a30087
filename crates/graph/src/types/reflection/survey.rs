//! What a walk over a value tells about it.

use super::tokens::{Token, TokenFault, each_token};
use rustc_hash::FxBuildHasher;
use serde::Serialize;
use std::hash::BuildHasher;

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Survey {
    pub skips_fields: bool,
    /// A sum, since a hash map may come back in another order. It is never stored.
    digest: u64,
}

impl Survey {
    /// Fails if the value nests too deeply.
    pub fn of(value: &impl Serialize) -> Result<Self, TokenFault> {
        let mut survey = Self::default();
        each_token(value, false, |token| survey.add(token))?;
        Ok(survey)
    }

    #[inline(always)]
    fn add(&mut self, token: Token<'_>) {
        self.skips_fields |= matches!(token, Token::Skipped);
        let content = match token {
            Token::Bool(flag) => flag.into(),
            Token::Int(int) => int as u64,
            Token::Uint(int) => int,
            Token::Int128(int) => FxBuildHasher.hash_one(int),
            Token::Uint128(int) => FxBuildHasher.hash_one(int),
            Token::F32(float) => float.to_bits().into(),
            Token::F64(float) => float.to_bits(),
            Token::Char(letter) => letter.into(),
            Token::Str(text) | Token::Name(text) => FxBuildHasher.hash_one(text),
            Token::Bytes(bytes) => FxBuildHasher.hash_one(bytes),
            _ => 0,
        };
        self.digest = self.digest.wrapping_add(FxBuildHasher.hash_one((std::mem::discriminant(&token), content)));
    }
}

/// Whether a value holds NaN or an infinity, which JSON would write as `null`.
pub fn has_non_finite(value: &impl Serialize) -> Result<bool, TokenFault> {
    let mut found = false;
    each_token(value, true, |token| match token {
        Token::F32(float) => found |= !float.is_finite(),
        Token::F64(float) => found |= !float.is_finite(),
        _ => {}
    })?;
    Ok(found)
}
