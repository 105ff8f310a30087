//! Finds the members that were given the same labels, at a cost of a few nanoseconds a label.

use super::tables::Lists;

const NONE: u32 = u32::MAX;

/// A trie of label sequences, with each member at one node.
pub(crate) struct Partition {
    node_of: Vec<u32>,
    nodes: Vec<Node>,
    /// The node of each root that has one.
    roots: Vec<u32>,
}

#[derive(Clone, Copy)]
struct Node {
    parent: u32,
    /// For a node without a parent, its root.
    label: u32,
    /// Labels never fall, so no earlier child is looked for again.
    newest_child: u32,
}

/// Classes are numbered in the order of their first members.
pub(crate) struct Classes {
    pub class_of: Vec<u32>,
    pub roots: Vec<u32>,
    pub labels: Lists<u32>,
}

impl Partition {
    pub fn with_capacity(members: usize) -> Self {
        Self { node_of: Vec::with_capacity(members), nodes: Vec::new(), roots: Vec::new() }
    }

    /// Adds the next member. Members with different roots, which are small numbers, never share a class.
    pub fn push(&mut self, root: u32) {
        self.roots.resize(self.roots.len().max(root as usize + 1), NONE);
        if self.roots[root as usize] == NONE {
            self.roots[root as usize] = self.add_node(NONE, root);
        }
        self.node_of.push(self.roots[root as usize]);
    }

    /// No label may be lower than one given before, to any member.
    #[inline]
    pub fn label(&mut self, member: usize, label: u32) {
        let parent = self.node_of[member];
        let mut child = self.nodes[parent as usize].newest_child;
        if self.nodes.get(child as usize).is_none_or(|child| child.label != label) {
            child = self.add_node(parent, label);
            self.nodes[parent as usize].newest_child = child;
        }
        self.node_of[member] = child;
    }

    /// The same, unless the member has the label already. Tells whether it is new.
    #[inline]
    pub fn label_once(&mut self, member: usize, label: u32) -> bool {
        let node = self.nodes[self.node_of[member] as usize];
        let is_new = node.parent == NONE || node.label != label;
        if is_new {
            self.label(member, label);
        }
        is_new
    }

    fn add_node(&mut self, parent: u32, label: u32) -> u32 {
        self.nodes.push(Node { parent, label, newest_child: NONE });
        self.nodes.len() as u32 - 1
    }

    pub fn finish(self) -> Classes {
        let mut classes = Classes { class_of: self.node_of, roots: Vec::new(), labels: Lists::new() };
        let (mut class_at, mut path) = (vec![NONE; self.nodes.len()], Vec::new());
        for entry in &mut classes.class_of {
            let class = &mut class_at[*entry as usize];
            if *class == NONE {
                *class = classes.roots.len() as u32;
                let above = |node: &&Node| self.nodes.get(node.parent as usize);
                path.extend(std::iter::successors(self.nodes.get(*entry as usize), above).map(|node| node.label));
                classes.roots.extend(path.pop());
                classes.labels.push(path.drain(..).rev());
            }
            *entry = *class;
        }
        classes.class_of.shrink_to_fit();
        classes.labels.shrink_to_fit();
        classes
    }
}
