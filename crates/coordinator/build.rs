//! The explorer is built in, and the compiler would not notice a new file there.

fn main() {
    println!("cargo::rerun-if-changed=../../explorer");
}
