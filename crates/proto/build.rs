fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=wavefront.proto");
    let files = protox::compile(["wavefront.proto"], ["."])?;
    let builder = tonic_prost_build::configure().build_transport(false);
    Ok(builder.boxed(".wavefront.v1.Answer.refusal").compile_fds(files)?)
}
