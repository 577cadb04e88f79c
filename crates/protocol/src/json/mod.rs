//! The schema's messages as text, worked out from the schema itself.
//!
//! [`Spelt`] writes any message as JSON, and [`fill()`] makes one from the words of a URL. Neither
//! knows one message from another, so JSON cannot fall behind `proto/`.

mod fill;
mod spell;

use std::sync::LazyLock;

use prost_reflect::{DescriptorPool, MethodDescriptor, ServiceDescriptor};

pub use self::fill::fill;
pub use self::spell::Spelt;
use crate::proto::{DESCRIPTORS, coordinator_server::SERVICE_NAME};

/// The description of the `Coordinator` service.
pub fn service() -> &'static ServiceDescriptor {
    static SERVICE: LazyLock<ServiceDescriptor> = LazyLock::new(|| {
        let schema = DescriptorPool::decode(DESCRIPTORS).expect("the schema compiled");
        schema.get_service_by_name(SERVICE_NAME).expect("the schema has the service")
    });
    &SERVICE
}

/// The service's method called `name`, such as `GetBatch`.
pub fn method(name: &str) -> Option<MethodDescriptor> {
    service().methods().find(|method| method.name() == name)
}
