//! Generates the protocol's Rust types from `proto/`, with no need for `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=../../proto/coppice/backend");
    let schema = protox::compile(["coppice/backend/v1/backend.proto"], ["../../proto"])?;
    prost_build::Config::new().bytes(["."]).compile_fds(schema)?;
    Ok(())
}
