//! Postcard goes by position, so the order and the types of all fields and variants decide the bytes.

use crate::context::bundle::{Bundle, Origin};
use crate::history::format::Section;
use crate::net::Kind;
use crate::protocol::block::Block;
use crate::protocol::checkpoint::Checkpoint;
use crate::store::record::Record;
use expect_test::expect_file;
use std::iter::{Peekable, from_fn};
use std::str::Lines;
use wavefront_graph::{FoldedGraph, Passed, RowPage, shape_of};

const LINE_LEN_MAX: usize = 200;

fn shapes() -> Vec<String> {
    let shapes = [
        ("packet", shape_of::<Kind>()),
        ("origin", shape_of::<Origin>()),
        ("bundle", shape_of::<Bundle>()),
        ("record", shape_of::<Record>()),
        ("block", shape_of::<Block>()),
        ("checkpoint", shape_of::<Checkpoint>()),
        ("graph", shape_of::<FoldedGraph>()),
        ("amounts", shape_of::<Passed>()),
        ("rows", shape_of::<RowPage>()),
        ("archive", shape_of::<Section>()),
    ];
    shapes.map(|(name, shape)| format!("{name}:{shape}")).into()
}

/// What stands before the brackets, and the parts within them.
fn split(shape: &str) -> (&str, Vec<&str>) {
    let Some((head, body)) = shape.split_once('(') else { return (shape, vec![]) };
    let mut open = 0;
    let parts = body[..body.len() - 1].split(|letter| {
        open += i32::from(letter == '(') - i32::from(letter == ')');
        letter == ',' && open == 0
    });
    (head, parts.collect())
}

/// Gives each part of a long shape a line of its own, so that a difference shows where it is.
fn indented(shape: &str, depth: usize) -> String {
    let (head, parts) = if shape.len() > LINE_LEN_MAX { split(shape) } else { (shape, vec![]) };
    parts.iter().fold(format!("{:depth$}{head}\n", ""), |text, part| text + &indented(part, depth + 1))
}

/// Undoes [`indented`] for the next shapes of this depth.
fn unindented(lines: &mut Peekable<Lines>, depth: usize) -> Vec<String> {
    let next = || {
        let head = lines.next_if(|line| line.len() - line.trim_start().len() == depth)?.trim_start();
        let parts = unindented(lines, depth + 1);
        Some(if parts.is_empty() { head.into() } else { format!("{head}({})", parts.join(",")) })
    };
    from_fn(next).collect()
}

/// Names are not stored, and neither is the number of an enum's variants.
fn assert_extends(released: &str, present: &str, path: &str) {
    // A `bool` has the bytes of an enum with two variants.
    let is_widened = released.ends_with(":bool") && !present.ends_with(":bool");
    let released = if is_widened { "enum(False:unit,True:unit)" } else { released };
    let ((head, released), (new_head, present)) = (split(released), split(present));
    let (path, [form, new_form]) = (format!("{path} {head}"), [head, new_head].map(|it| it.rsplit(':').next()));
    assert_eq!(form, new_form, "{path}");
    assert!(present.len() == released.len() || (present.len() > released.len() && form == Some("enum")), "{path}");
    released.iter().zip(present).for_each(|(released, present)| assert_extends(released, present, &path));
}

#[test]
fn messages_and_records_keep_their_shapes() {
    for text in [include_str!("4/shapes.txt"), include_str!("5/shapes.txt"), include_str!("6/shapes.txt")] {
        let released = unindented(&mut text.lines().peekable(), 0);
        assert!(released.len() >= 10);
        released.iter().zip(shapes()).for_each(|(released, present)| assert_extends(released, &present, ""));
    }
}

#[test]
fn shapes_of_the_newest_version_change_only_on_purpose() {
    let text = String::from_iter(shapes().iter().map(|shape| indented(shape, 0)));
    expect_file!["7/shapes.txt"].assert_eq(&text);
    assert!(!text.contains('?'), "some part of a type could not be traced");
}

#[test]
fn only_variants_may_be_appended() {
    let released = "struct(a:u8,b:enum(A:unit,B:u8))";
    let extends = |present: &str| std::panic::catch_unwind(|| assert_extends(released, present, "")).is_ok();
    assert!(extends("struct(renamed:u8,b:enum(A:unit,B:u8,C:text))"));
    assert!(!extends("struct(a:u8,b:enum(A:unit,B:u8),c:u8)"));
    assert!(!extends("struct(a:u8,b:enum(A:unit,C:text,B:u8))"));
    assert!(!extends("struct(a:u8,b:enum(A:unit))"));
    let widens = |present: &str| std::panic::catch_unwind(|| assert_extends("a:bool", present, "")).is_ok();
    assert!(widens("a:enum(No:unit,Yes:unit,Maybe:u8)") && !widens("a:enum(No:unit,Maybe:u8)") && !widens("a:u8"));
}
