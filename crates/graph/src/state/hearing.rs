//! Overhears the complaints that serde drops, as an `untagged` enum does with those of its variants.

use super::tokens::Fault;
use std::cell::RefCell;

thread_local! {
    /// Those of the value that is being read.
    static HEARD: RefCell<Option<Vec<Fault>>> = const { RefCell::new(None) };
    /// Each listener waits for the next value.
    static LISTENERS: RefCell<Vec<Option<Vec<Fault>>>> = const { RefCell::new(Vec::new()) };
}

impl Fault {
    pub(super) fn heard(self) -> Self {
        HEARD.with_borrow_mut(|heard| heard.iter_mut().for_each(|heard| heard.push(self.clone())));
        self
    }
}

/// All that a type complains of in the first value that it is offered, in order.
pub(super) fn complaints<T>(offer: impl FnOnce() -> T) -> Vec<Fault> {
    LISTENERS.with_borrow_mut(|listeners| listeners.push(None));
    offer();
    HEARD.take();
    LISTENERS.with_borrow_mut(Vec::pop).flatten().unwrap_or_default()
}

/// Lets a type read a value that it is offered.
pub(super) fn reading<T>(read: impl FnOnce() -> T) -> T {
    HEARD.set(LISTENERS.with_borrow(|listeners| listeners.iter().any(Option::is_none)).then(Vec::new));
    let (answer, heard) = (read(), HEARD.take());
    LISTENERS.with_borrow_mut(|all| all.iter_mut().filter(|it| it.is_none()).for_each(|it| it.clone_from(&heard)));
    answer
}
