//! Containers for replicated state. No operation on them costs as much as the whole state.
//!
//! The state is a tree of small *pages*: each [`Page`], and each node of a [`PagedMap`], a [`PagedSet`]
//! or a [`PagedVec`]. A field that is in no page of its own belongs to the page around it. Copies share
//! every page until it changes. Each container is serialized as its plain counterpart is.
//!
//! A page's checksum lies beside the pointer to the page, and covers the checksums of the pages inside.
//!
//! - A write opens the pages on its path. [`Page::seal`] hashes only the open pages. The result
//!   depends on the contents alone, so two replicas can compare it.
//! - During a [`CheckedRead`], each page is checked when it is first read.
//! - A write never gives damaged contents a valid checksum in silence. Either the mismatch stays, or
//!   it is reported.
//!
//! A mismatch does not interrupt the caller, which must ask [`take_damage`] before it acts on what it has read.
//! A state that is never sealed is never hashed.

mod check;
mod map;
mod node;
mod page;
mod range;
mod set;
mod vec;

pub use check::{CheckedRead, Damage, has_met_damage, take_damage, words_hashed};
pub use map::{Entry, PagedMap};
pub use page::Page;
pub use range::Range;
pub use set::{Items, PagedSet};
pub use vec::PagedVec;

/// What a page can hold.
pub trait Content: Clone + serde::Serialize {}

impl<T: Clone + serde::Serialize> Content for T {}
