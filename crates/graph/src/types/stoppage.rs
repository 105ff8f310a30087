//! Why a reactor's code is run no more.

use crate::PriceBar;
use serde::{Deserialize, Serialize};
use std::fmt;

/// It is stored and sent as its text. Only a conversion from a text reads that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct Stoppage {
    text: String,
    price: Option<Box<PriceBar>>,
}

impl Stoppage {
    /// `fault` goes on from the price's name, and has no quotation mark.
    pub fn of_price(price: PriceBar, fault: impl fmt::Display) -> Self {
        Self { text: format!("{price}{fault}"), price: Some(price.into()) }
    }

    /// What it blames in place of the reactor, which then only gives up running that.
    pub fn price(&self) -> Option<&PriceBar> {
        self.price.as_deref()
    }

    pub fn as_str(&self) -> &str {
        &self.text
    }
}

impl fmt::Display for Stoppage {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&self.text)
    }
}

impl From<String> for Stoppage {
    fn from(text: String) -> Self {
        Self { price: PriceBar::read(&text).map(Box::new), text }
    }
}

impl From<&str> for Stoppage {
    fn from(text: &str) -> Self {
        text.to_owned().into()
    }
}

impl From<&String> for Stoppage {
    fn from(text: &String) -> Self {
        text.clone().into()
    }
}

impl From<Stoppage> for String {
    fn from(stoppage: Stoppage) -> Self {
        stoppage.text
    }
}
