//! Generates the API's Rust types from `proto/`, with no need for `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=../../proto");
    let schema = protox::compile(["coppice/v1/coordinator.proto"], ["../../proto"])?;
    tonic_prost_build::configure().bytes(".").compile_fds(schema)?;
    Ok(())
}
