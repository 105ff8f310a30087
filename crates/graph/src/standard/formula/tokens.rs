//! Cuts an expression into tokens.

use super::Refusal;
use winnow::ascii::{digit1, multispace0};
use winnow::combinator::{alt, opt};
use winnow::token::{one_of, take_while};
use winnow::{LocatingSlice, Parser};

type FormulaText<'a> = LocatingSlice<&'a str>;
type Cut<T> = winnow::Result<T, winnow::error::EmptyError>;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Class {
    Number,
    Word,
    Symbol,
    End,
}

#[derive(Clone, Copy)]
pub(super) struct FormulaToken<'a> {
    pub class: Class,
    pub text: &'a str,
    /// From 1. Tokens and spaces are ASCII, so it counts both bytes and characters.
    pub column: u16,
}

impl std::fmt::Display for FormulaToken<'_> {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        if self.class == Class::End { out.write_str("the end") } else { write!(out, "{:?}", self.text) }
    }
}

fn number(text: &mut FormulaText) -> Cut<()> {
    (digit1, opt(('.', digit1)), opt((one_of(['e', 'E']), opt(one_of(['+', '-'])), digit1))).void().parse_next(text)
}

fn word(text: &mut FormulaText) -> Cut<()> {
    let rest = take_while(0.., ('a'..='z', 'A'..='Z', '0'..='9', '_'));
    (one_of(('a'..='z', 'A'..='Z', '_')), rest).void().parse_next(text)
}

fn symbol(text: &mut FormulaText) -> Cut<()> {
    let single = one_of(['<', '>', '+', '-', '*', '/', '!', '(', ')', ',']);
    alt((alt(("||", "&&", "<=", ">=", "==", "!=")).void(), single.void())).parse_next(text)
}

pub(super) fn is_word(name: &str) -> bool {
    word.parse(FormulaText::new(name)).is_ok()
}

/// The last is [`Class::End`].
pub(super) fn tokens(source: &str) -> Result<Vec<FormulaToken<'_>>, Refusal> {
    let (mut text, mut tokens) = (FormulaText::new(source), Vec::new());
    loop {
        let _: Cut<_> = multispace0(&mut text);
        let column = (source.len() - text.len() + 1) as u16;
        let Some(first) = text.chars().next() else {
            tokens.push(FormulaToken { class: Class::End, text: "", column });
            return Ok(tokens);
        };
        let token = alt((number.value(Class::Number), word.value(Class::Word), symbol.value(Class::Symbol)));
        let (class, text) = token.with_taken().parse_next(&mut text).map_err(|_| stray(first, column))?;
        tokens.push(FormulaToken { class, text, column });
    }
}

fn stray(letter: char, column: u16) -> Refusal {
    let hint = match letter {
        '^' => ": a power is pow(x, y)",
        '=' => ": equality is ==",
        '&' => ": \"and\" is &&",
        '|' => ": \"or\" is ||",
        '?' => ": a choice is if(condition, a, b)",
        '.' => ": a decimal point needs a digit on each side",
        _ => "",
    };
    Refusal::new(column, format_args!("unexpected {letter:?}{hint}"))
}
