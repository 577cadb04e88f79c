//! The one rule by which the log, history and blobs treat a disk.
//!
//! | [`Trouble`] | what is known | what every store does |
//! |---|---|---|
//! | Damage | The bytes were read, and are wrong | Keeps the bytes, by [`cut`] or [`set_aside`], and fetches the data again |
//! | Unknown format | The bytes name another version | Changes nothing, and stops the node |
//! | Failure of a read | Nothing | Changes nothing. A store that cannot open stops the node |
//! | Failure of a write or sync | Nothing | Stops the node. Before the next run reads, it must [`rewrite`] what may be unsynced |

mod quarantine;
mod rewrite;
mod trouble;

use std::fs::File;
use std::io;
use std::path::Path;

pub use self::quarantine::{cut, set_aside};
pub use self::rewrite::{rewrite, seal};
pub use self::trouble::{Trouble, damaged, is_damage, unknown_format};

/// Makes the names in a directory survive a power cut.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}
