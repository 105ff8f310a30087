//! The twelve plans: six tariffs, and six markups on the spot price. Each is given as a reactor and as arithmetic.

use super::ZONE;
use jiff::civil::DateTime;
use serde_json::json;
use wavefront_graph::ReactorSpec;

pub const PLANS: usize = 12;
const TARIFFS: i64 = 6;

pub fn reactor(plan: usize) -> ReactorSpec {
    let number = plan as i64;
    let (kind, inputs, params) = if number < TARIFFS {
        let weekdays = ["mon", "tue", "wed", "thu", "fri"];
        let rates = json!([
            {"from": "22:00", "to": format!("0{}:00", number + 2), "price": 40 + number},
            {"from": "07:30", "to": "10:15", "days": weekdays, "price": 150 + 7 * number},
            {"months": [1, 3, 5, 7, 9, 11], "price": 110 + number},
        ]);
        ("tariff", vec![], json!({"zone": ZONE, "price": 90 + 3 * number, "rates": rates}))
    } else {
        ("linear", vec!["spot".into()], json!({"weights": [82 + 3 * number], "offset": 45 * number, "divisor": 100}))
    };
    ReactorSpec { name: format!("plan/{plan}"), kind: kind.into(), per: None, inputs, params }
}

pub fn price(plan: usize, time: &DateTime, spot: i64) -> i64 {
    let (number, minute) = (plan as i64, i64::from(time.hour()) * 60 + i64::from(time.minute()));
    if number >= TARIFFS {
        (45 * number + (82 + 3 * number) * spot) / 100
    } else if !((number + 2) * 60..22 * 60).contains(&minute) {
        40 + number
    } else if (450..615).contains(&minute) && time.weekday().to_monday_zero_offset() < 5 {
        150 + 7 * number
    } else if time.month() % 2 == 1 {
        110 + number
    } else {
        90 + 3 * number
    }
}
