//! Conversions between our types and the schema's.
//!
//! The schema names its fields as the Rust types do, so most conversions are one line of
//! `messages.rs`. Both directions list every field and variant: adding one on either side fails to
//! compile until the other has it too.

mod action;
mod macros;
mod messages;
mod scalars;
mod tree;

/// A type that travels as `W`: a generated message, or a field of one.
pub trait Wire<W>: Sized {
    /// Converts for sending.
    fn to_wire(self) -> W;

    /// Converts what a stranger sent. It never panics.
    fn from_wire(wire: W) -> Result<Self, Malformed>;
}

/// A message that does not follow the schema, with the path to the field at fault.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}{}{problem}", path.join("."), if path.is_empty() { "" } else { ": " })]
pub struct Malformed {
    path: Vec<&'static str>,
    problem: String,
}

impl Malformed {
    /// A message with this `problem`.
    pub fn new(problem: impl ToString) -> Self {
        Self { path: Vec::new(), problem: problem.to_string() }
    }

    /// The same problem, in a message that has this one as its field `name`.
    fn within(mut self, name: &'static str) -> Self {
        self.path.insert(0, name);
        self
    }
}

/// Converts the field called `name`.
fn field<T: Wire<W>, W>(name: &'static str, wire: W) -> Result<T, Malformed> {
    T::from_wire(wire).map_err(|error| error.within(name))
}

fn present<W>(wire: Option<W>) -> Result<W, Malformed> {
    wire.ok_or_else(|| Malformed::new("missing"))
}

impl<T: Wire<W>, W> Wire<Option<W>> for Option<T> {
    fn to_wire(self) -> Option<W> {
        self.map(T::to_wire)
    }

    fn from_wire(wire: Option<W>) -> Result<Self, Malformed> {
        wire.map(T::from_wire).transpose()
    }
}

impl<T: Wire<W>, W> Wire<Vec<W>> for Vec<T> {
    fn to_wire(self) -> Vec<W> {
        self.into_iter().map(T::to_wire).collect()
    }

    fn from_wire(wire: Vec<W>) -> Result<Self, Malformed> {
        wire.into_iter().map(T::from_wire).collect()
    }
}

impl<T: Wire<W>, W> Wire<W> for Box<T> {
    fn to_wire(self) -> W {
        (*self).to_wire()
    }

    fn from_wire(wire: W) -> Result<Self, Malformed> {
        T::from_wire(wire).map(Box::new)
    }
}
