//! Polars's ints of 128 bits. It stores them as bytes, and names them in Arrow's schema, which has no such type.

use arrow_ipc::Int;
use base64::prelude::{BASE64_STANDARD, Engine};
use parquet::arrow::ARROW_SCHEMA_META_KEY;
use parquet::file::metadata::{FileMetaData, KeyValue};
use std::collections::BTreeMap;

pub struct WideInts {
    /// The file's metadata, with these ints narrowed so that Arrow reads the types of the other columns.
    pub metadata: Vec<KeyValue>,
    /// By the path of each one's column.
    pub are_signed: BTreeMap<Vec<String>, bool>,
}

impl WideInts {
    /// `None` if it has none, or no schema of Arrow that can be read.
    pub fn of(about: &FileMetaData) -> Option<Self> {
        let mut metadata = about.key_value_metadata()?.clone();
        let encoded = metadata.iter_mut().find(|pair| pair.key == ARROW_SCHEMA_META_KEY)?.value.as_mut()?;
        let bytes = BASE64_STANDARD.decode(&encoded).ok()?;
        let message = if bytes.starts_with(&[0xFF; 4]) { bytes.get(8..)? } else { &bytes };
        let fields = arrow_ipc::root_as_message(message).ok()?.header_as_schema()?.fields()?;
        let mut unvisited = Vec::from_iter(fields.iter().map(|field| (Vec::new(), field)));
        let (mut narrowed, mut are_signed) = (message.to_vec(), BTreeMap::new());
        while let Some((mut path, field)) = unvisited.pop() {
            path.push(field.name().unwrap_or_default().to_owned());
            unvisited.extend(field.children().into_iter().flatten().map(|child| (path.clone(), child)));
            if let Some(int) = field.type_as_int().filter(|int| int.bitWidth() == 128) {
                *narrowed.get_mut(int._tab.loc() + usize::from(int._tab.vtable().get(Int::VT_BITWIDTH)))? = 64;
                are_signed.insert(path, int.is_signed());
            }
        }
        *encoded = BASE64_STANDARD.encode(narrowed);
        (!are_signed.is_empty()).then_some(Self { metadata, are_signed })
    }
}
