//! What befalls a node's data folder.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::Rng;
use rand::seq::IndexedRandom;

/// Makes `to` a copy of `from`. If a node is writing meanwhile, the copy is as torn as a real
/// backup of a live disk.
pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    empty(to)?;
    for file in files(from)? {
        let target = to.join(file.strip_prefix(from).expect("a file lies in its folder"));
        fs::create_dir_all(target.parent().unwrap_or(to))?;
        unless_gone(fs::copy(&file, target))?;
    }
    Ok(())
}

pub fn empty(dir: &Path) -> io::Result<()> {
    unless_gone(fs::remove_dir_all(dir))?;
    fs::create_dir_all(dir)
}

/// Flips a bit in, cuts short or deletes each of a few files, and says what it did to each.
pub fn corrupt(dir: &Path, random: &mut impl Rng) -> io::Result<Vec<String>> {
    let mut files = files(dir)?;
    files.retain(|file| file.metadata().is_ok_and(|metadata| metadata.len() > 0));
    let (count, mut deeds) = (random.random_range(1..=3), Vec::new());
    for path in files.choose_multiple(random, count) {
        let file = fs::OpenOptions::new().read(true).write(true).open(path)?;
        let at = random.random_range(0..file.metadata()?.len());
        let deed = match random.random_range(0..4) {
            0 => fs::remove_file(path).map(|()| "deleted".to_owned())?,
            1 => file.set_len(at).map(|()| format!("cut at byte {at}"))?,
            _ => {
                let mut byte = [0];
                file.read_exact_at(&mut byte, at)?;
                file.write_all_at(&[byte[0] ^ (1 << random.random_range(0..8))], at)?;
                format!("flipped at byte {at}")
            }
        };
        deeds.push(format!("{} {deed}", path.strip_prefix(dir).unwrap_or(path).display()));
    }
    Ok(deeds)
}

pub fn files(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in unless_gone(fs::read_dir(dir))?.into_iter().flatten() {
        let path = entry?.path();
        if path.is_dir() { found.extend(files(&path)?) } else { found.push(path) }
    }
    found.sort();
    Ok(found)
}

fn unless_gone<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
