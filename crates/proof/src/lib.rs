//! What a proof is about, and how one is made and checked.
