//! The note that says whose a data directory is, and in which layout.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use coppice_proof::Digest;

/// The contents of a note with this `text`.
pub fn with_checksum(text: &str) -> String {
    format!("{text}\nchecksum {}\n", Digest::of(text.as_bytes()))
}

/// Reads the directory's note, which says `ours` from now on if there was none, or if it was ours
/// before it was damaged. Then its text or its checksum is still right, or it is only cut short.
///
/// Under an edited genesis file, the old log would replay into a different market.
pub fn claim_directory(data_dir: &Path, ours: &str) -> io::Result<String> {
    let note = data_dir.join("owner");
    let (text, checksum) = (format!("{ours}\n"), format!("{}\n", Digest::of(ours.as_bytes())));
    let sound = with_checksum(ours);
    let found = match fs::read(&note) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
        found => String::from_utf8_lossy(&found?).into_owned(),
    };
    let is_blank = found.bytes().all(|byte| byte == 0);
    // An older layout's whole note can look like the start of ours: one line, or a shorter number.
    let could_be_older = match found.trim_end().split_once('\n') {
        None => Some(found.trim_end()) == ours.lines().next(),
        Some((_, layout)) => layout.ends_with(|it: char| it.is_ascii_digit()),
    };
    let is_cut_short = sound.starts_with(&found) && !could_be_older;
    let is_ours = found.starts_with(&text) || found.ends_with(&checksum);
    if found == sound || !(is_blank || is_cut_short || is_ours) {
        return Ok(found.trim().to_owned());
    }
    fs::create_dir_all(data_dir)?;
    let draft = note.with_extension("new");
    let mut file = fs::File::create(&draft)?;
    file.write_all(sound.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, note)?;
    Ok(ours.to_owned())
}
