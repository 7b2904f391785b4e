//! A database whose writer is at work, or was killed, has a part of itself in a second file. Its
//! own bytes need not show that, so this is checked where its path is known.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use crate::advice::SQLITE_MAGIC;

/// Says why the file must not be read by itself.
pub(crate) fn check(path: &Path) -> Option<String> {
    let path = path.canonicalize().ok()?;
    let sides = ["-wal", "-journal"].map(|ending| {
        let mut name = path.clone().into_os_string();
        name.push(ending);
        PathBuf::from(name)
    });
    // SQLite empties a file that it is done with, or puts zeros over its header.
    let side = sides.iter().find(|side| head_of(side).is_some_and(|head| head != [0; 16]))?;
    head_of(&path)?.starts_with(SQLITE_MAGIC).then(|| {
        format!(
            "the database is unfinished, since a part of it is in {}. Close the program that has it \
             open. If none has, open and close it once with the program that wrote it, or with \
             `sqlite3 FILE 'PRAGMA quick_check'`",
            side.display()
        )
    })
}

/// A pipe is left alone.
fn head_of(path: &Path) -> Option<[u8; 16]> {
    let (mut file, mut head) = (path.is_file().then(|| File::open(path))?.ok()?, [0; 16]);
    file.read_exact(&mut head).ok().map(|()| head)
}
