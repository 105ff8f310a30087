//! Overhears the complaints that serde drops, as an `untagged` enum does with those of its variants.

use super::tokens::TokenFault;
use std::cell::RefCell;

/// What came of one value.
#[derive(Clone, Default)]
struct Hearing {
    complaints: Vec<TokenFault>,
    is_refused: bool,
}

thread_local! {
    /// Those of the value that is being read.
    static HEARD: RefCell<Option<Vec<TokenFault>>> = const { RefCell::new(None) };
    /// Each listener waits for the next value.
    static LISTENERS: RefCell<Vec<Option<Hearing>>> = const { RefCell::new(Vec::new()) };
}

impl TokenFault {
    pub(super) fn heard(self) -> Self {
        HEARD.with_borrow_mut(|heard| heard.iter_mut().for_each(|heard| heard.push(self.clone())));
        self
    }
}

/// All that a type complains of in the first value that it is offered, in order.
pub(super) fn complaints(offer: impl FnOnce() -> Result<(), TokenFault>) -> Vec<TokenFault> {
    LISTENERS.with_borrow_mut(|listeners| listeners.push(None));
    let is_taken = offer().is_ok();
    HEARD.take();
    let mut heard = LISTENERS.with_borrow_mut(Vec::pop).flatten().unwrap_or_default();
    if is_taken && heard.is_refused {
        // That one is about what lies around the part, such as the next field of its struct.
        heard.complaints.pop();
    }
    heard.complaints
}

/// Lets a type read a value that it is offered.
pub(super) fn reading(read: impl FnOnce() -> Result<(), TokenFault>) -> Result<(), TokenFault> {
    HEARD.set(LISTENERS.with_borrow(|listeners| listeners.iter().any(Option::is_none)).then(Vec::new));
    let answer = read();
    let heard = HEARD.take().map(|complaints| Hearing { complaints, is_refused: answer.is_err() });
    LISTENERS.with_borrow_mut(|all| all.iter_mut().filter(|it| it.is_none()).for_each(|it| it.clone_from(&heard)));
    answer
}
