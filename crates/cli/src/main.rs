//! The `coppice` binary.

fn main() -> std::process::ExitCode {
    coppice::main()
}
