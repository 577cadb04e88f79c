//! The user's files, with failures that name them.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::path::Path;

use coppice_protocol::durable::{self, Readers};

use crate::failure::{Failure, Outcome};

/// The path `-` is standard input. It is not opened anew, so this user needs no right to its file.
pub(crate) fn open(path: &Path) -> io::Result<File> {
    match path.as_os_str() == "-" {
        true => io::stdin().as_fd().try_clone_to_owned().map(File::from),
        false => File::open(path),
    }
}

pub(crate) fn read(path: &Path) -> Outcome<Vec<u8>> {
    let mut contents = Vec::new();
    let read = open(path).and_then(|mut file| file.read_to_end(&mut contents));
    read.map(|_| contents).map_err(|error| unreadable(path, &error))
}

pub(crate) fn read_text(path: &Path) -> Outcome<String> {
    String::from_utf8(read(path)?).map_err(|_| {
        Failure::bad_input(
            "cannot_read",
            format!("{} is not UTF-8; save it as that", path.display()),
        )
    })
}

/// `text` without the byte order mark that some editors put at the start of a file.
pub(crate) fn without_bom(text: &str) -> &str {
    text.strip_prefix('\u{feff}').unwrap_or(text)
}

pub(crate) fn write(path: &Path, contents: impl AsRef<[u8]>) -> Outcome {
    check_is_named(path)?;
    durable::replace(path, contents.as_ref()).map_err(|error| unwritable(path, &error))
}

/// Writes a file that must not be there yet.
pub(crate) fn create(path: &Path, text: &str) -> Outcome {
    check_is_named(path)?;
    durable::create(path, text.as_bytes(), Readers::Usual).map_err(|error| unwritable(path, &error))
}

/// The same for a file that only its owner may read.
pub(crate) fn create_secret(path: &Path, text: &str) -> Outcome {
    durable::create(path, text.as_bytes(), Readers::Owner).map_err(|error| unwritable(path, &error))
}

/// Standard output is for a command's result, and whoever gives `-` wants no file of that name.
fn check_is_named(path: &Path) -> Outcome {
    let refusal = || unwritable(path, &io::Error::other("this command writes to no pipe"));
    (path != Path::new("-")).then_some(()).ok_or_else(refusal)
}

pub(crate) fn create_folder(path: &Path) -> Outcome {
    durable::create_folder(path).map_err(|error| unwritable(path, &error))
}

pub(crate) fn unreadable(path: &Path, error: &io::Error) -> Failure {
    let message = format!("cannot read {}: {error}; check the path", path.display());
    Failure::unreadable("cannot_read", error, message)
}

pub(crate) fn unwritable(path: &Path, error: &io::Error) -> Failure {
    let message = format!("cannot write {}: {error}; choose another path", path.display());
    Failure::bad_input("cannot_write", message)
}

/// Reads a file, but no more of it than it takes to see that it is over the `limit` in bytes.
pub(crate) fn read_at_most(path: &Path, limit: u32) -> Outcome<Vec<u8>> {
    let mut contents = Vec::new();
    let read = |file: File| file.take(u64::from(limit) + 1).read_to_end(&mut contents);
    open(path).and_then(read).map_err(|error| unreadable(path, &error))?;
    if contents.len() > limit as usize {
        let message = format!("{} is over the limit of {limit} bytes", path.display());
        return Err(Failure::bad_input("too_large", message));
    }
    Ok(contents)
}
