//! A run is too short to outgrow the list of bookmarks, unless that is short too.

use super::Draw;
use crate::scenario::Scenario;

pub(super) fn few_bookmarks(draw: &mut Draw, scenario: &mut Scenario) {
    scenario.settings.bookmarks_max = draw.pick(&[2, 3, 6]);
}
