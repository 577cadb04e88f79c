fn main() {
    use std::io::Write;
    std::io::stdout().write_all(&coppice_plonky2::derive_keys()).unwrap();
}
