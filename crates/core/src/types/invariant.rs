//! Conditions that hold between any two turns of a node. The simulator checks them.

/// An error names the condition that is false, and its module.
pub type Invariant = Result<(), &'static str>;

macro_rules! holds {
    ($condition:expr) => {
        let is_true: bool = $condition;
        if !is_true {
            return Err(concat!(module_path!(), ": ", stringify!($condition)));
        }
    };
}

pub(crate) use holds;
