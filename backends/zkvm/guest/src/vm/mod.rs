//! What differs between zkVMs. Each has a file with `read`, `publish`, `verify` and `keccak256`.

#[cfg(not(target_os = "zkvm"))]
mod native;
#[cfg(all(target_os = "zkvm", feature = "openvm"))]
mod openvm;
#[cfg(all(target_os = "zkvm", feature = "sp1"))]
mod sp1;

#[cfg(not(target_os = "zkvm"))]
pub use self::native::*;
#[cfg(all(target_os = "zkvm", feature = "openvm"))]
pub use self::openvm::*;
#[cfg(all(target_os = "zkvm", feature = "sp1"))]
pub use self::sp1::*;

#[cfg(all(target_os = "zkvm", not(any(feature = "openvm", feature = "sp1"))))]
compile_error!("choose the zkVM with a feature of coppice-guest");

#[cfg(target_os = "zkvm")]
pub(crate) fn read_claim() -> crate::Claim {
    crate::Claim::decode(&read()).expect("the input is not a claim")
}
