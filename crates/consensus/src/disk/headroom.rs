//! A way to get space on a disk that other programs have filled.

/// Is told of each write before it begins, on a thread that may block.
pub trait Headroom: Send + Sync {
    /// Frees `bytes` if the disk has fewer and that is possible. Keep the result until they are written.
    fn make(&self, bytes: u64) -> Box<dyn Send + '_>;
}

/// There is nothing to free.
impl Headroom for () {
    fn make(&self, _: u64) -> Box<dyn Send + '_> {
        Box::new(())
    }
}
