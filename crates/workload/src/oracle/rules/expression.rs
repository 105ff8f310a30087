//! The value of a formula's text. Where the engine walks a typed tree, this works out every operation on a stack, and
//! carries failures along as values. It takes only text that a graph has accepted.

use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Failure {
    Missing,
    /// Each with its column.
    NotFinite(usize),
    Inverted(usize),
}

/// A bool is 0 or 1.
pub type Outcome = Result<f64, Failure>;

#[derive(Clone, Debug, PartialEq)]
struct ExpressionStep {
    text: String,
    column: usize,
    /// How many values it takes off the stack.
    operands: usize,
}

/// In postfix order.
#[derive(Clone, Debug, PartialEq)]
pub struct Expression(Vec<ExpressionStep>);

/// How tightly an operator binds. Nothing gets past a parenthesis or a function.
fn rank(step: &ExpressionStep) -> u8 {
    match (step.text.as_str(), step.operands) {
        ("||", _) => 1,
        ("&&", _) => 2,
        ("<" | "<=" | ">" | ">=" | "==" | "!=", _) => 3,
        ("+" | "-", 2) => 4,
        ("*" | "/", _) => 5,
        ("-" | "!", _) => 6,
        _ => 0,
    }
}

/// Each with its column.
fn words(text: &str) -> Vec<(&str, usize)> {
    let (bytes, mut words, mut end) = (text.as_bytes(), Vec::new(), 0);
    let is_in_word = |byte: u8| byte.is_ascii_alphanumeric() || b"_.".contains(&byte);
    while let Some(start) = (end..bytes.len()).find(|&at| !bytes[at].is_ascii_whitespace()) {
        let goes_on = |at: usize| match bytes[start] {
            b'0'..=b'9' if b"eE".contains(&bytes[at - 1]) => true,
            first if is_in_word(first) => is_in_word(bytes[at]),
            _ => at == start + 1 && b"=&|".contains(&bytes[at]),
        };
        end = (start + 1..bytes.len()).find(|&at| !goes_on(at)).unwrap_or(bytes.len());
        words.push((&text[start..end], start + 1));
    }
    words
}

impl Expression {
    /// By the shunting yard.
    pub fn new(text: &str) -> Self {
        let (words, mut done, mut open) = (words(text), Vec::new(), Vec::<ExpressionStep>::new());
        let mut follows_a_value = false;
        for (place, &(word, column)) in words.iter().enumerate() {
            let step = |operands| ExpressionStep { text: word.into(), column, operands };
            let mut close_from = |least| {
                while let Some(step) = open.pop_if(|last| rank(last) >= least) {
                    done.push(step);
                }
            };
            let is_call = place > 0 && words[place - 1].0.starts_with(char::is_alphabetic);
            follows_a_value = match word {
                "(" if is_call => {
                    open.extend(done.pop().map(|name: ExpressionStep| ExpressionStep { operands: 1, ..name }));
                    false
                }
                ")" => {
                    close_from(1);
                    let opener = open.pop().filter(|opener| opener.text != "(");
                    done.extend(
                        opener.map(|it| ExpressionStep { operands: it.operands * usize::from(follows_a_value), ..it }),
                    );
                    true
                }
                "," => {
                    close_from(1);
                    open.last_mut().expect("it is in a call").operands += 1;
                    false
                }
                _ if follows_a_value => {
                    close_from(rank(&step(2)));
                    open.push(step(2));
                    false
                }
                "(" | "-" | "!" => {
                    open.push(step(1));
                    false
                }
                _ => {
                    done.push(step(0));
                    true
                }
            };
        }
        done.extend(open.into_iter().rev());
        Self(done)
    }

    pub fn of(&self, names: &BTreeMap<&str, f64>) -> Outcome {
        let mut stack = Vec::<Outcome>::new();
        for ExpressionStep { text, column, operands } in &self.0 {
            let taken = stack.split_off(stack.len() - operands);
            stack.push(match (text.as_str(), &taken[..]) {
                ("if", &[Ok(condition), a, b]) => [b, a][condition as usize],
                ("&&", &[Ok(a), b]) => [Ok(a), b][a as usize],
                ("||", &[Ok(a), b]) => [b, Ok(a)][a as usize],
                ("missing", _) => Err(Failure::Missing),
                ("clamp", &[Ok(_), Ok(low), Ok(high)]) if low > high => Err(Failure::Inverted(*column)),
                _ => Result::from_iter(taken).and_then(|numbers: Vec<_>| {
                    let result = names.get(text.as_str()).copied().unwrap_or_else(|| apply(text, &numbers));
                    if result.is_finite() { Ok(result) } else { Err(Failure::NotFinite(*column)) }
                }),
            });
        }
        stack[0].map(|result| if result == 0.0 { 0.0 } else { result })
    }
}

/// The last digits of four functions are defined as those of `libm`.
fn apply(operation: &str, numbers: &[f64]) -> f64 {
    match (operation, numbers) {
        ("true" | "false", _) => (operation == "true").into(),
        (constant, []) => constant.parse().expect("it is no name"),
        ("!", [a]) => 1.0 - a,
        ("-", [a]) => -a,
        ("+", [a, b]) => a + b,
        ("-", [a, b]) => a - b,
        ("*", [a, b]) => a * b,
        ("/", [a, b]) => a / b,
        ("<", [a, b]) | (">", [b, a]) => (a < b).into(),
        ("<=", [a, b]) | (">=", [b, a]) => (a <= b).into(),
        ("==", [a, b]) => (a == b).into(),
        ("!=", [a, b]) => (a != b).into(),
        ("abs", [a]) => a.abs(),
        ("sqrt", [a]) => a.sqrt(),
        ("round", [a]) => a.round(),
        ("exp", &[a]) => libm::exp(a),
        ("ln", &[a]) => libm::log(a),
        ("pow", &[a, b]) => libm::pow(a, b),
        ("hypot", &[a, b]) => libm::hypot(a, b),
        ("min", _) => numbers.iter().copied().fold(f64::INFINITY, f64::min),
        ("max", _) => numbers.iter().copied().fold(f64::NEG_INFINITY, f64::max),
        ("clamp", &[a, low, high]) => a.max(low).min(high),
        _ => unreachable!("no graph has the operation {operation:?}"),
    }
}
