//! Makes a typed tree of an expression's text.

use super::Refusal;
use super::tokens::{Class, FormulaToken, tokens};
use super::tree::{Binary, Condition, Link, Numeric, Unary};
use std::cmp::Ordering::{self, Equal, Greater, Less};

const BYTES_MAX: usize = 4096;
const LEVELS_MAX: usize = 64;
pub(super) const DT: &str = "dt";

const SUMS: [(&str, Binary); 2] = [("+", Binary::Add), ("-", Binary::Subtract)];
const PRODUCTS: [(&str, Binary); 2] = [("*", Binary::Multiply), ("/", Binary::Divide)];
const COMPARISONS: [(&str, &[Ordering]); 6] = [
    ("<", &[Less]),
    ("<=", &[Less, Equal]),
    (">", &[Greater]),
    (">=", &[Greater, Equal]),
    ("==", &[Equal]),
    ("!=", &[Less, Greater]),
];

#[derive(Clone, Copy)]
enum Function {
    OfOne(Unary),
    OfTwo(Binary),
    OfMany(Binary),
    Clamp,
    If,
    Missing,
}

const FUNCTIONS: [(&str, Function); 12] = [
    ("abs", Function::OfOne(Unary::Abs)),
    ("sqrt", Function::OfOne(Unary::Sqrt)),
    ("exp", Function::OfOne(Unary::Exp)),
    ("ln", Function::OfOne(Unary::Ln)),
    ("pow", Function::OfTwo(Binary::Pow)),
    ("hypot", Function::OfTwo(Binary::Hypot)),
    ("min", Function::OfMany(Binary::Min)),
    ("max", Function::OfMany(Binary::Max)),
    ("clamp", Function::Clamp),
    ("round", Function::OfOne(Unary::Round)),
    ("if", Function::If),
    ("missing", Function::Missing),
];

fn find<T: Copy>(table: &[(&str, T)], text: &str) -> Option<T> {
    table.iter().find(|(own, _)| *own == text).map(|&(_, found)| found)
}

pub(super) fn is_reserved(name: &str) -> bool {
    find(&FUNCTIONS, name).is_some() || ["true", "false", DT].contains(&name)
}

pub enum Tree {
    Number(Numeric),
    Condition(Condition),
}

/// With the column of its last operation.
pub(super) struct Expression(pub Tree, pub u16);

impl Expression {
    fn number(self, user: FormulaToken) -> Result<Numeric, Refusal> {
        let Tree::Number(number) = self.0 else {
            let problem = format_args!("{user} needs a number, but gets a bool: if(condition, 1, 0) makes a number");
            return Err(Refusal::new(user.column, problem));
        };
        Ok(number)
    }

    fn condition(self, user: FormulaToken) -> Result<Condition, Refusal> {
        let Tree::Condition(condition) = self.0 else {
            let problem = format_args!("{user} needs a bool, but gets a number: x != 0 makes a bool");
            return Err(Refusal::new(user.column, problem));
        };
        Ok(condition)
    }
}

type Parsed = Result<Expression, Refusal>;

/// A name stands for the slot that has its place in `names`.
pub(super) fn parse(text: &str, names: &[&str]) -> Parsed {
    if text.len() > BYTES_MAX {
        return Err(Refusal::new(BYTES_MAX as u16 + 1, format_args!("an expression has at most {BYTES_MAX} bytes")));
    }
    let mut parser = Parser { tokens: &tokens(text)?, names, level: 0 };
    let expression = parser.any()?;
    match parser.peek() {
        FormulaToken { class: Class::End, .. } => Ok(expression),
        token => Err(unexpected(token, "an operator")),
    }
}

fn unexpected(token: FormulaToken, wanted: &str) -> Refusal {
    Refusal::new(token.column, format_args!("expected {wanted}, but found {token}"))
}

/// Each method reads one level of the grammar. They are in order, from the loosest operator to the tightest.
struct Parser<'a> {
    /// Those that are left. The end is never taken.
    tokens: &'a [FormulaToken<'a>],
    names: &'a [&'a str],
    level: usize,
}

impl<'a> Parser<'a> {
    fn peek(&self) -> FormulaToken<'a> {
        self.tokens[0]
    }

    fn take_any<T: Copy>(&mut self, table: &[(&str, T)]) -> Option<(FormulaToken<'a>, T)> {
        let (token, found) = (self.peek(), find(table, self.peek().text)?);
        self.tokens = &self.tokens[1..];
        Some((token, found))
    }

    fn take(&mut self, text: &str) -> Option<FormulaToken<'a>> {
        self.take_any(&[(text, ())]).map(|(token, ())| token)
    }

    fn nested<T>(
        &mut self,
        opener: FormulaToken,
        inner: impl FnOnce(&mut Self) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        if self.level == LEVELS_MAX {
            return Err(Refusal::new(opener.column, format_args!("an expression nests at most {LEVELS_MAX} levels")));
        }
        self.level += 1;
        inner(self).inspect(|_| self.level -= 1)
    }

    fn any(&mut self) -> Parsed {
        self.junction("||", Condition::Any, |parser| parser.junction("&&", Condition::All, Self::comparison))
    }

    fn junction(
        &mut self,
        symbol: &str,
        join: fn(Box<[Condition]>) -> Condition,
        operand: fn(&mut Self) -> Parsed,
    ) -> Parsed {
        let (mut last, mut earlier, mut operator) = (operand(self)?, Vec::new(), None);
        while let Some(next) = self.take(symbol) {
            earlier.push(last.condition(operator.replace(next).unwrap_or(next))?);
            last = operand(self)?;
        }
        let Some(operator) = operator else { return Ok(last) };
        earlier.push(last.condition(operator)?);
        Ok(Expression(Tree::Condition(join(earlier.into())), operator.column))
    }

    fn comparison(&mut self) -> Parsed {
        let left = self.sum()?;
        let Some((operator, ways)) = self.take_any(&COMPARISONS) else { return Ok(left) };
        let sides = [left.number(operator)?, self.sum()?.number(operator)?];
        match self.take_any(&COMPARISONS) {
            Some((next, _)) => Err(Refusal::new(next.column, "comparisons do not chain: join them with &&")),
            None => Ok(Expression(Tree::Condition(Condition::Compares(ways, sides.into())), operator.column)),
        }
    }

    fn sum(&mut self) -> Parsed {
        self.chain(&SUMS, |parser| parser.chain(&PRODUCTS, Self::signed))
    }

    fn chain(&mut self, operators: &[(&str, Binary)], operand: fn(&mut Self) -> Parsed) -> Parsed {
        let mut result = operand(self)?;
        while let Some((operator @ FormulaToken { column, .. }, operation)) = self.take_any(operators) {
            let (left, operand) = (result.number(operator)?, operand(self)?.number(operator)?);
            result = Expression(Tree::Number(left.then(Link { operation, column, operand })), column);
        }
        Ok(result)
    }

    fn signed(&mut self) -> Parsed {
        let Some(sign) = self.take("-").or_else(|| self.take("!")) else { return self.term() };
        let operand = self.nested(sign, Self::signed)?;
        let tree = match sign.text {
            "-" => Tree::Number(Numeric::Unary(Unary::Negate, sign.column, operand.number(sign)?.into())),
            _ => Tree::Condition(Condition::Not(operand.condition(sign)?.into())),
        };
        Ok(Expression(tree, sign.column))
    }

    fn term(&mut self) -> Parsed {
        if let Some(opener) = self.take("(") {
            let inner = self.nested(opener, Self::any)?;
            return self.take(")").map(|_| inner).ok_or_else(|| unexpected(self.peek(), "an operator or \")\""));
        }
        let token @ FormulaToken { class: Class::Number | Class::Word, .. } = self.peek() else {
            return Err(unexpected(self.peek(), "a number, a name or \"(\""));
        };
        self.tokens = &self.tokens[1..];
        let tree = match token.class {
            Class::Word if self.take("(").is_some() => self.call(token)?,
            Class::Word => self.name(token)?,
            _ => match token.text.parse::<f64>() {
                Ok(constant) if constant.is_finite() => Tree::Number(Numeric::Constant(constant)),
                _ => return Err(Refusal::new(token.column, "the number is too large")),
            },
        };
        Ok(Expression(tree, token.column))
    }

    fn name(&self, token: FormulaToken) -> Result<Tree, Refusal> {
        let problem = match (self.names.iter().position(|&name| name == token.text), token.text) {
            (Some(slot), _) => return Ok(Tree::Number(Numeric::Slot(slot as u8))),
            (_, "true" | "false") => return Ok(Tree::Condition(Condition::Constant(token.text == "true"))),
            (_, DT) => format!("{token} is known only in a model's next"),
            (_, text) if is_reserved(text) => format!("{token} is a function, so \"(\" must follow it"),
            _ => format!("unknown name {token}"),
        };
        Err(Refusal::new(token.column, problem))
    }

    fn arguments(&mut self) -> Result<Vec<Expression>, Refusal> {
        let mut all = Vec::new();
        while self.take(")").is_none() {
            if !all.is_empty() && self.take(",").is_none() {
                return Err(unexpected(self.peek(), "an operator, \",\" or \")\""));
            }
            all.push(self.any()?);
        }
        Ok(all)
    }

    fn call(&mut self, name: FormulaToken) -> Result<Tree, Refusal> {
        let function = find(&FUNCTIONS, name.text).ok_or_else(|| {
            let known = FUNCTIONS.map(|(name, _)| name).join(", ");
            Refusal::new(name.column, format_args!("unknown function {name}; the functions are {known}"))
        })?;
        let (arguments, column) = (self.nested(name, Self::arguments)?, name.column);
        let (least, is_open) = match function {
            Function::Missing => (0, false),
            Function::OfOne(_) => (1, false),
            Function::OfTwo(_) => (2, false),
            Function::OfMany(_) => (2, true),
            Function::Clamp | Function::If => (3, false),
        };
        let count = arguments.len();
        if count < least || (count > least && !is_open) {
            let bound = if is_open { "at least " } else { "" };
            return Err(Refusal::new(column, format_args!("{name} takes {bound}{least} argument(s), not {count}")));
        }
        let mut arguments = arguments.into_iter();
        let mut next = || arguments.next().expect("they are counted");
        Ok(Tree::Number(match function {
            Function::Missing => Numeric::Missing,
            Function::OfOne(operation) => Numeric::Unary(operation, column, next().number(name)?.into()),
            Function::OfTwo(operation) | Function::OfMany(operation) => (1..count)
                .try_fold(next().number(name)?, |result, _| {
                    Ok(result.then(Link { operation, column, operand: next().number(name)? }))
                })?,
            Function::Clamp => {
                Numeric::Clamp(column, [next().number(name)?, next().number(name)?, next().number(name)?].into())
            }
            Function::If => match (next().condition(name)?, next().0, next().0) {
                (condition, Tree::Number(a), Tree::Number(b)) => Numeric::If(condition.into(), [a, b].into()),
                (condition, Tree::Condition(a), Tree::Condition(b)) => {
                    return Ok(Tree::Condition(Condition::If([condition, a, b].into())));
                }
                _ => return Err(Refusal::new(column, "\"if\" has a number in one branch, and a bool in the other")),
            },
        }))
    }
}
