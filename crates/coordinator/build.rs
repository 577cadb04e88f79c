//! Generates the gRPC service over which coordinators pass each other opaque messages.

use tonic_build::manual::{Builder, Method, Service};

fn main() {
    let call = Method::builder()
        .name("call")
        .route_name("Call")
        .input_type("bytes::Bytes")
        .output_type("bytes::Bytes")
        .codec_path("tonic_prost::ProstCodec")
        .build();
    let service = Service::builder().package("coppice.peer").name("Peer").method(call).build();
    Builder::new().compile(&[service]);
    println!("cargo::rerun-if-changed=build.rs");
    // The explorer is built in, and the compiler would not notice a new file there.
    println!("cargo::rerun-if-changed=../../explorer");
}
