//! A coordinator: one of the few nodes that replicate the market and keep its data.

pub mod machine;
pub mod storage;
