use protox::prost_reflect::prost_types::field_descriptor_proto::Type;

/// Fields that Rust holds still encoded, which is the same on the wire. So a batch is encoded once however often it is
/// sent and is decoded into reused memory, and a frame is encoded once for all of its sinks.
const ENCODED_FIELDS: [(&str, &str); 2] = [("Batch", "updates"), ("SubscribeResponse", "frame")];

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=wavefront.proto");
    let mut files = protox::compile(["wavefront.proto"], ["."])?;
    let mut builder = tonic_prost_build::configure().build_transport(false).codec_path("crate::codec::Counting");
    for (message, field) in ENCODED_FIELDS {
        let found = files.file[0].message_type.iter_mut().find(|found| found.name() == message).ok_or(message)?;
        let found = found.field.iter_mut().find(|found| found.name() == field).ok_or(field)?;
        found.set_type(Type::Bytes);
        found.type_name = None;
        builder = builder.bytes(format!(".wavefront.v1.{message}.{field}"));
    }
    Ok(builder.boxed(".wavefront.v1.Answer.refusal").compile_fds(files)?)
}
