//! Weighted draws in constant time, by Walker's alias method.

/// Draws with one random word and one memory access, which is what lets a thread make tens of millions a second.
#[derive(Clone, Debug)]
pub struct AliasTable(Box<[Column]>);

/// Each column is equally likely, and is shared by two items.
#[derive(Clone, Copy, Debug)]
struct Column {
    first_share: u32,
    items: [u32; 2],
}

impl AliasTable {
    /// From at least one item, each with its weight.
    pub fn new(weighted: &[(u32, f64)]) -> Self {
        let mean = weighted.iter().map(|(_, weight)| weight).sum::<f64>() / weighted.len() as f64;
        let mut heights: Vec<f64> = weighted.iter().map(|(_, weight)| weight / mean).collect();
        let mut columns: Box<[_]> =
            weighted.iter().map(|&(item, _)| Column { first_share: u32::MAX, items: [item; 2] }).collect();
        let (mut short, mut tall): (Vec<_>, Vec<_>) = (0..heights.len()).partition(|&place| heights[place] < 1.0);
        while let (Some(taker), Some(&giver)) = (short.pop(), tall.last()) {
            columns[taker].first_share = (heights[taker] * f64::from(u32::MAX)) as u32;
            columns[taker].items[1] = weighted[giver].0;
            heights[giver] -= 1.0 - heights[taker];
            if heights[giver] < 1.0 {
                short.extend(tall.pop());
            }
        }
        Self(columns)
    }

    #[inline]
    pub fn pick(&self, random: u64) -> u32 {
        let column = &self.0[(((random >> 32) * self.0.len() as u64) >> 32) as usize];
        column.items[usize::from(random as u32 >= column.first_share)]
    }
}
