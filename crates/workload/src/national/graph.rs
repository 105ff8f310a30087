//! The national graph.

use super::plans::{self, PLANS};
use super::{DAY_MS, Field, National, SPARE_DAYS, SUPPLIERS, ZONE};
use serde_json::{Value as Json, json};
use wavefront_graph::{GraphSpec, KeySpaceSpec, Merge, ReactorSpec, SourceSpec};

pub const INVOICE: &str = "invoice";
/// Clocks cannot be moved. So invoices wait for longer than any month, until an edit ends the wait.
pub const SETTLE_MS: u64 = 35 * DAY_MS;

/// A sum of meters by a mapping, which is closed each day.
pub struct Group {
    pub name: &'static str,
    pub daily: &'static str,
    space: &'static str,
    pub(super) mapping: Field,
    pub(super) is_of_bills: bool,
}

pub const GROUPS: [Group; 3] = [
    Group {
        name: "feeder/energy",
        daily: "feeder/energy/daily",
        space: "feeder",
        mapping: Field::FeederOf,
        is_of_bills: false,
    },
    Group {
        name: "supplier/energy",
        daily: "supplier/energy/daily",
        space: "supplier",
        mapping: Field::SupplierOf,
        is_of_bills: false,
    },
    Group {
        name: "supplier/bill",
        daily: "supplier/bill/daily",
        space: "supplier",
        mapping: Field::SupplierOf,
        is_of_bills: true,
    },
];

impl National {
    /// Adds its signals to those of another graph.
    pub fn add_to(&self, graph: &mut GraphSpec) {
        let spaces = [("meter", self.meters), ("feeder", self.feeders() as u64), ("supplier", SUPPLIERS as u64)];
        let space = |expected| KeySpaceSpec { expected, retain_days: self.days + SPARE_DAYS, parts: None };
        graph.keys.extend(spaces.map(|(name, expected)| (name.into(), space(expected))));
        graph.sources.extend(Field::ALL.map(|field| match field {
            Field::Spot => SourceSpec::new(field.name(), "int", Merge::Last, 0.into()),
            _ => SourceSpec {
                per: Some("meter".into()),
                ..SourceSpec::new(field.name(), "int", Merge::Last, Json::Null)
            },
        }));
        let plans = Vec::from_iter((0..PLANS).map(plans::reactor));
        graph.reactors.extend_from_slice(&plans);
        let mut add = |name: &str, kind: &str, per: Option<&str>, inputs: &[&str], params: Json| {
            let (per, inputs) = (per.map(String::from), inputs.iter().map(|&input| input.into()).collect());
            graph.reactors.push(ReactorSpec { name: name.into(), kind: kind.into(), per, inputs, params });
        };
        let choices = Vec::from_iter([Field::PlanOf.name()].into_iter().chain(plans.iter().map(|it| &it.name[..])));
        let month = json!({"zone": ZONE, "period": {"month_from": self.month_from()}, "settle_after_ms": SETTLE_MS});
        add("used", "register", Some("meter"), &[Field::Dial.name()], json!({}));
        add("price", "lookup", Some("meter"), &choices, json!({}));
        add("bill", "bill", Some("meter"), &["price", "used"], json!({}));
        add(INVOICE, "close", Some("meter"), &["bill"], month);
        add("all/energy", "group_sum", None, &["used"], json!({}));
        add("all/bill", "group_sum", None, &["bill"], json!({}));
        for Group { name, daily, space, mapping, is_of_bills } in GROUPS {
            let inputs = [mapping.name(), if is_of_bills { "bill" } else { "used" }];
            add(name, "group_sum", Some(space), &inputs, json!({}));
            add(daily, "close", Some(space), &[name], json!({"zone": ZONE, "period": "day"}));
        }
    }
}
